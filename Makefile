# The short way in. CMake does the building; docs/testing.md describes the checks.
BUILD ?= build
OUT ?= out
JOBS ?= $(shell nproc)
SANITIZE ?= address,undefined
FUZZ_SECONDS ?= 10
CMAKE_FLAGS ?=
PHASES ?= timeless real-time
# ON lets the node's page check seals. That needs micromamba: see web/CMakeLists.txt. A build folder remembers it.
CHECKER ?=
# For `static` and `image`: amd64 or arm64. Any but this machine's needs `dpkg --add-architecture` first.
ARCH ?= $(shell dpkg --print-architecture)

sources = git ls-files -z --cached --others --exclude-standard --
install_packages = packaging/install-packages.sh packaging/debian-packages.txt
checker = $(CHECKER:%=-DDRIFTWAY_PAGE_CHECKER=%)
ctest = ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure --no-tests=error $(CTEST_FLAGS)
install_web_tools = npm --prefix web ci --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error
cross_triplet = $(filter-out $(shell uname -m)-linux-gnu,$(triplet_$(ARCH)))
triplet_amd64 = x86_64-linux-gnu
triplet_arm64 = aarch64-linux-gnu
package_build = $(BUILD)$(if $(cross_triplet),-$(ARCH))
cross_flags = --toolchain $(CURDIR)/packaging/static/cross.cmake -DTRIPLET=$(cross_triplet)

.PHONY: packageable static image deb programs configured everything demo test test-timeless test-real-time sanitize explore vectors lint format bundle clean
.NOTPARALLEL:

programs:
	@$(install_packages)
	cmake -S . -B $(BUILD) -G Ninja -DDRIFTWAY_TESTS=OFF $(checker) $(CMAKE_FLAGS)
	cmake --build $(BUILD) --parallel $(JOBS) --target driftway-audit driftway-lab driftway_capi

configured:
	@$(install_packages) packaging/debian-packages-test.txt
	cmake -S . -B $(BUILD) -G Ninja -DDRIFTWAY_TESTS=ON $(checker) $(CMAKE_FLAGS)

everything: configured
	cmake --build $(BUILD) --parallel $(JOBS)

# The packages go to $(OUT). Their page checks seals, unless CHECKER=OFF.
packageable:
	$(if $(triplet_$(ARCH)),,$(error ARCH must be amd64 or arm64))
	@$(install_packages) packaging/debian-packages-release.txt
	@$(if $(cross_triplet),packaging/static/install-cross.sh $(ARCH) $(cross_triplet))
	cmake -S . -B $(package_build) -G Ninja -DDRIFTWAY_TESTS=OFF -DDRIFTWAY_PAGE_CHECKER=$(or $(CHECKER),ON) \
	  -DDRIFTWAY_WASM_BUILD=$(abspath $(BUILD))/wasm $(if $(cross_triplet),$(cross_flags)) $(CMAKE_FLAGS)

static: packageable
	cmake --build $(package_build) --parallel $(JOBS) --target static_programs
	packaging/pack-static.sh $(package_build) $(ARCH) $(OUT)

image: static
	packaging/pack-image.sh $(ARCH) $(OUT)

deb: packageable
	$(if $(cross_triplet),$(error the Debian package is built only for this machine's processor))
	cmake --build $(BUILD) --parallel $(JOBS) --target driftway-audit driftway_capi
	packaging/pack-deb.sh $(BUILD) $(OUT)

# The usual attack, on what two cores can probe. Not every world meets the promise, so the run fails only beyond wider
# bounds, and says whether it met it. SEED=N gives another world: see journal/switch.md.
demo: programs
	rm -rf $(OUT)/demo
	$(BUILD)/driftway-lab run --relays 1000 --nodes 7 --seats 32 --epochs 2 --epoch-seconds 60 --warm-up-seconds 5 \
	  --family spread --least-verified 0.85 --most-accepted 0.05 $(SEED:%=--seed %) --out $(OUT)/demo
	@echo "To see the page, and try fetch and explain: $(BUILD)/driftway-lab resume $(OUT)/demo"

# Tests that keep real time do not run beside those that use all the processor that they can get.
test: $(addprefix test-,$(PHASES))

test-timeless: everything
	$(ctest) --label-regex timeless

test-real-time: everything
	$(ctest) --label-exclude timeless

sanitize:
	$(MAKE) test BUILD=$(BUILD)-sanitize CMAKE_FLAGS="$(CMAKE_FLAGS) -DDRIFTWAY_SANITIZE=$(SANITIZE)"

explore:
	@$(install_packages) packaging/debian-packages-explore.txt
	spec/check
	JOBS=$(JOBS) BUILD=$(abspath $(BUILD))-fuzz tools/fuzz $(FUZZ_SECONDS)

# The compilers for other processors need `dpkg --add-architecture arm64` and `armhf` first.
vectors: configured
	@$(install_packages) packaging/debian-packages-vectors.txt
	cmake --build $(BUILD) --target src/geo/map_tables.cc
	JOBS=$(JOBS) tools/check-vectors $(BUILD)

# It also needs ruff and mypy on the PATH. The map's TypeScript is type-checked when it is built.
# clang-tidy reads each file alone, which also shows that the file has its own includes.
lint:
	$(MAKE) configured BUILD=$(BUILD)-lint CMAKE_FLAGS=-DCMAKE_UNITY_BUILD=OFF
	@$(install_packages) packaging/debian-packages-lint.txt
	$(sources) '*.cc' '*.h' | xargs -0 clang-format-19 --dry-run --Werror
	$(sources) '*.sh' .ci tools ':!*.py' ':!*.txt' spec/check javascript/wasm/build rust/package | xargs -0 shellcheck
	$(install_web_tools)
	npm --prefix web run --silent lint
	ruff check --quiet
	ruff format --check --quiet
	$(sources) '*.py' ':!tests' | xargs -0 -r dirname | sort -u | xargs -r -n 1 mypy
	run-clang-tidy-22 -p $(BUILD)-lint -j $(JOBS) -quiet -extra-arg=-U_FORTIFY_SOURCE \
	  -extra-arg=--warning-suppression-mappings=$(CURDIR)/.clang-suppressions \
	  '^$(CURDIR)/(src|frozen|lab|tests|bench)/'

format:
	@$(install_packages) packaging/debian-packages-lint.txt
	$(sources) '*.cc' '*.h' | xargs -0 clang-format-19 -i
	ruff format --quiet
	$(install_web_tools)
	npm --prefix web run --silent format

# The programs, and the libraries that a bare Debian 12 lacks. Run them with LD_LIBRARY_PATH set to that folder.
bundle: programs
	rm -rf $(OUT)/bundle
	install -D --strip -t $(OUT)/bundle $(BUILD)/driftway-audit $(BUILD)/driftway-audit-past $(BUILD)/driftway-lab
	ldd $(OUT)/bundle/driftway-* | awk '/=> \// && $$1 !~ /^lib[cm]\.so/ {print $$3}' | sort -u | xargs cp -t $(OUT)/bundle

clean:
	rm -rf $(BUILD) $(BUILD)-sanitize $(BUILD)-fuzz $(BUILD)-lint $(BUILD)-amd64 $(BUILD)-arm64
