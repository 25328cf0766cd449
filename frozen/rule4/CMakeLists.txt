driftway_library(rule4 driftway_locate)
# An index that no CheckedVector catches stops the node. Reading on could give it a verdict of its own.
target_compile_definitions(driftway_rule4 PRIVATE _GLIBCXX_ASSERTIONS)
