driftway_test(history driftway_api driftway_store driftway_lab_alarms)
# The lab's routes and the HTTP routes share a name.
set_target_properties(history_test PROPERTIES UNITY_BUILD OFF)
