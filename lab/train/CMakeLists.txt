add_library(driftway_frames SHARED counts.cc frames.cc lessons.cc)
set_target_properties(driftway_frames PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_link_libraries(driftway_frames PRIVATE driftway_lab_wide driftway_rule)
target_compile_options(driftway_frames PRIVATE -O3 -ffp-contract=fast -fno-trapping-math -Wno-psabi)
