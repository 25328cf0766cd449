add_test(NAME layout.layout_test COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/layout_test.py)
add_test(NAME layout.known_issues_test COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/known_issues_test.py)
add_test(NAME layout.links_test COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/links_test.py)
