driftway_fitted_rule(rule 6 driftway_rule5)
