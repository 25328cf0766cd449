# Debian's own Python, which has its python3-yaml and python3-jsonschema. Set PROGRAM to try an installed copy.
foreach(suite asking_test fleet_test options_test walk_through_test health_test openapi_test standing_test old_epochs_test page_test history_test fetch_test proxy_test surroundings_test install_test)
  add_test(NAME operator.${suite} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${suite}.py)
  set_tests_properties(operator.${suite} PROPERTIES ENVIRONMENT PROGRAM=$<TARGET_FILE:driftway-audit> TIMEOUT 600 COST 40)
endforeach()
# `make test` does not install nginx, since its package starts a public web server.
set_tests_properties(operator.proxy_test PROPERTIES SKIP_REGULAR_EXPRESSION "skipped=")

# The browser's part of page_test is built in the build folder, as the page is.
set(web ${PROJECT_SOURCE_DIR}/web)
file(GLOB browser_test CONFIGURE_DEPENDS ${web}/package*.json ${web}/test/*.ts)
add_custom_command(
  OUTPUT page.test.js new_network.test.js history.test.js seal.test.js restart.test.js
  COMMAND ${CMAKE_COMMAND} -E copy ${browser_test} .
  COMMAND ${NPM} ci --ignore-scripts --prefer-offline --no-audit --no-fund --loglevel=error
  COMMAND node_modules/.bin/esbuild page.test.ts new_network.test.ts history.test.ts seal.test.ts restart.test.ts
          --bundle --packages=external --platform=node --format=esm --outdir=. --log-level=warning
  DEPENDS ${browser_test}
  VERBATIM)
add_custom_target(browser_test ALL DEPENDS page.test.js)
set_property(TEST operator.page_test operator.history_test APPEND PROPERTY ENVIRONMENT BROWSER_TESTS=${CMAKE_CURRENT_BINARY_DIR}
             HAS_CHECKER=$<BOOL:${DRIFTWAY_PAGE_CHECKER}>)
