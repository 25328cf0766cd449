add_executable(host_bench main.cc)
set_target_properties(host_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(host_bench PRIVATE driftway_node driftway_lab_world CLI11::CLI11)

add_test(NAME HostBench.ANodeKeepsAndAnswersItsPeers COMMAND host_bench --relays 1000 --hosted 30 --peers 100 --seconds 3)
