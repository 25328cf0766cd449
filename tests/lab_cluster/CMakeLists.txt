driftway_test(lab_cluster driftway_lab_cluster)

# Real processes, sockets and disks. It has cores to itself, since it times packets.
add_test(NAME Cluster.KeepsItsPromisesThroughKills
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/kills.sh $<TARGET_FILE:driftway-lab> ${CMAKE_CURRENT_BINARY_DIR}/kills)
set_tests_properties(Cluster.KeepsItsPromisesThroughKills PROPERTIES PROCESSORS 8 TIMEOUT 600 COST 100)
add_test(NAME Cluster.AFailedEpochIsKeptAndReplayed
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/replay.sh $<TARGET_FILE:driftway-lab> ${CMAKE_CURRENT_BINARY_DIR}/replay)
add_test(NAME Cluster.GoesOnWithoutAQuarterAndSeatsTheLiving
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/loss.sh $<TARGET_FILE:driftway-lab> ${CMAKE_CURRENT_BINARY_DIR}/loss)
set_tests_properties(Cluster.GoesOnWithoutAQuarterAndSeatsTheLiving PROPERTIES PROCESSORS 4 TIMEOUT 600 COST 60)
add_test(NAME Cluster.AgreesBesideLyingSeats
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/liars.sh $<TARGET_FILE:driftway-lab> ${CMAKE_CURRENT_BINARY_DIR}/liars)
set_tests_properties(Cluster.AgreesBesideLyingSeats PROPERTIES PROCESSORS 4 TIMEOUT 600 COST 70)
