# The short way in. CMake does the building; docs/testing.md describes the checks.
BUILD ?= build
OUT ?= out
JOBS ?= $(shell nproc)
SANITIZE ?= address,undefined
FUZZ_SECONDS ?= 10
CMAKE_FLAGS ?=

sources = git ls-files -z --cached --others --exclude-standard --
install_packages = packaging/install-packages.sh packaging/debian-packages.txt
install_web_tools = npm --prefix web ci --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error

.PHONY: programs everything demo test sanitize explore lint format bundle clean
.NOTPARALLEL:

programs:
	@$(install_packages)
	cmake -S . -B $(BUILD) -G Ninja -DDRIFTWAY_TESTS=OFF $(CMAKE_FLAGS)
	cmake --build $(BUILD) --target driftway-audit driftway-lab driftway_capi

everything:
	@$(install_packages) packaging/debian-packages-test.txt
	cmake -S . -B $(BUILD) -G Ninja -DDRIFTWAY_TESTS=ON $(CMAKE_FLAGS)
	cmake --build $(BUILD)

# The usual attack, on what two cores can probe. Not every world meets the promise, so the run fails only beyond wider
# bounds, and says whether it met it. journal/bugs/demo-was-sized-for-its-seed.md has other seeds.
demo: programs
	rm -rf $(OUT)/demo
	$(BUILD)/driftway-lab run --relays 1000 --nodes 7 --seats 32 --epochs 2 --epoch-seconds 60 --warm-up-seconds 5 \
	  --family spread --least-verified 0.85 --most-accepted 0.05 --out $(OUT)/demo
	@echo "To see the page, and try fetch and explain: $(BUILD)/driftway-lab resume $(OUT)/demo"

test: everything
	ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure --no-tests=error $(CTEST_FLAGS)

sanitize:
	$(MAKE) test BUILD=$(BUILD)-sanitize CMAKE_FLAGS="$(CMAKE_FLAGS) -DDRIFTWAY_SANITIZE=$(SANITIZE)"

explore:
	@$(install_packages) packaging/debian-packages-explore.txt
	spec/check
	BUILD=$(abspath $(BUILD))-fuzz tools/fuzz $(FUZZ_SECONDS)

# It also needs ruff and mypy on the PATH. The build has run tsc on the TypeScript.
lint: everything
	@$(install_packages) packaging/debian-packages-lint.txt
	$(sources) '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
	$(sources) '*.sh' .ci/run | xargs -0 shellcheck
	$(install_web_tools)
	npm --prefix web run --silent lint
	ruff check --quiet
	ruff format --check --quiet
	$(sources) '*.py' ':!tests' | xargs -0 -r dirname | sort -u | xargs -r -n 1 mypy
	run-clang-tidy-19 -p $(BUILD) -j $(JOBS) -quiet '^$(CURDIR)/(src|lab|tests|bench)/'

format:
	@$(install_packages) packaging/debian-packages-lint.txt
	$(sources) '*.cc' '*.h' | xargs -0 clang-format-19 -i
	ruff format --quiet
	$(install_web_tools)
	npm --prefix web run --silent format

# Both programs, and the libraries that a bare Debian 12 lacks. Run them with LD_LIBRARY_PATH set to that folder.
bundle: programs
	rm -rf $(OUT)/bundle
	install -D --strip -t $(OUT)/bundle $(BUILD)/driftway-audit $(BUILD)/driftway-lab
	ldd $(OUT)/bundle/driftway-* | awk '/=> \// && $$1 !~ /^lib[cm]\.so/ {print $$3}' | sort -u | xargs cp -t $(OUT)/bundle

clean:
	rm -rf $(BUILD) $(BUILD)-sanitize $(BUILD)-fuzz
