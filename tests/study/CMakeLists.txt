driftway_test(study driftway_study)
add_test(NAME Study.Commands COMMAND bash ${CMAKE_CURRENT_SOURCE_DIR}/commands.sh $<TARGET_FILE:driftway-audit>)
add_test(NAME Study.Atlas COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/atlas_test.py $<TARGET_FILE:driftway-audit>)
add_test(NAME Study.Explain COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/explain_test.py $<TARGET_FILE:driftway-audit>)
