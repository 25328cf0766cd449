file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(close_bench ${sources} ${PROJECT_SOURCE_DIR}/lab/cluster/wait_profile.cc)
set_target_properties(close_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(close_bench PRIVATE driftway_protocol driftway_lab_world driftway_wire CLI11::CLI11 Threads::Threads)

# The linker diverts each symbol that shared_work.cc names.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS shared_work.cc)
file(READ shared_work.cc text)
string(REGEX MATCHALL "_ZN[A-Za-z0-9_]+" symbols "${text}")
list(TRANSFORM symbols PREPEND LINKER:--wrap=)
target_link_options(close_bench PRIVATE ${symbols})

add_test(NAME CloseBench.ASpoiledEpochIsSealedByAll COMMAND close_bench --relays 1000 --nodes 150 --seats 16 --spoiled --threads 2)
set_tests_properties(CloseBench.ASpoiledEpochIsSealedByAll PROPERTIES LABELS timeless)
add_test(NAME CloseBench.WhatComesAtTheCutoffIsSealedByAll
         COMMAND close_bench --relays 1000 --nodes 150 --seats 16 --spoiled --doubles both-late --late-reports 20
                 --joins 300 --other-changes 128 --threads 2)
set_tests_properties(CloseBench.WhatComesAtTheCutoffIsSealedByAll PROPERTIES LABELS timeless)
