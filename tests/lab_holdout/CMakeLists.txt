add_test(NAME lab_holdout.holdout_test COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/holdout_test.py)
