driftway_test(files driftway_files)
