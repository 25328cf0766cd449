driftway_fitted_rule(rule5 5)
