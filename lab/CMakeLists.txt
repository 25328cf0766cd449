# One line a folder. Each uses only those before it.
driftway_folders(
  world
  wire
  cluster
)

add_executable(driftway-lab main.cc)
target_link_libraries(driftway-lab PRIVATE CLI11::CLI11
  driftway_lab_world
)
