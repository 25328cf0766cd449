driftway_test(node driftway_node)
