# One line a folder. Each uses only those before it.
driftway_folders(
  world
  wide
  train
  wire
  tricks
  sim
  verloc
  churn
  probing
  cluster
  arena
  alarms
  history
)

add_executable(driftway-lab main.cc)
target_link_libraries(driftway-lab PRIVATE CLI11::CLI11
  driftway_lab_history
  driftway_lab_cluster
  driftway_lab_sim
  driftway_lab_probing
  driftway_lab_alarms
  driftway_lab_arena
  driftway_lab_verloc
  driftway_lab_churn
)
