driftway_library(audit driftway_geo)
# An index that no CheckedVector catches stops the node. Reading on could give it a verdict of its own.
target_compile_definitions(driftway_audit PRIVATE _GLIBCXX_ASSERTIONS)
