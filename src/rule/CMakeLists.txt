driftway_fitted_rule(rule 6 driftway_rule5)
target_compile_options(driftway_rule PRIVATE -fopenmp-simd)  # Only the pragma: it needs no library.
