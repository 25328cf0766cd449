driftway_benchmark(history driftway_api driftway_store GTest::gmock)
