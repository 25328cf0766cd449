driftway_library(locate driftway_audit)
target_compile_definitions(driftway_locate PRIVATE _GLIBCXX_ASSERTIONS)  # As in rule4.
