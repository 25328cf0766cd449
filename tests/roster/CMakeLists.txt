driftway_test(roster driftway_roster)
