driftway_test(lab_verloc driftway_lab_verloc driftway_lab_world)

add_test(NAME Lab.NamesFaultsOfStudyFiles COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/study_files.sh $<TARGET_FILE:driftway-lab>)
