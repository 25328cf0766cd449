# Defines what log/past.h declares. The two call each other, so they are one library.
target_sources(driftway_log PRIVATE old_blocks.cc old_rules.cc)
