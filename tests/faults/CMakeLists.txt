# Real programs under faults. Each test has namespaces of its own, so they run side by side and leave nothing behind.
set(isolated unshare --map-root-user --net --pid --mount-proc --kill-child)
file(GLOB suites CONFIGURE_DEPENDS *_test.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${suites})
foreach(suite ${suites})
  cmake_path(GET suite STEM stem)
  string(REGEX REPLACE "_test$" "" stem ${stem})
  file(STRINGS ${suite} cases REGEX "^    def test_")
  list(TRANSFORM cases REPLACE "^    def test_([a-z0-9_]+).*" "\\1")
  foreach(case ${cases})
    # Debian's own Python, which has its python3-nacl and python3-zstandard.
    add_test(NAME faults.${stem}.${case} COMMAND ${isolated} /usr/bin/python3 -B ${suite} -k *.test_${case})
    set_tests_properties(faults.${stem}.${case} PROPERTIES ENVIRONMENT PROGRAMS=${PROJECT_BINARY_DIR} TIMEOUT 600 COST 30
                                                           SKIP_REGULAR_EXPRESSION "OK \\(skipped=")
  endforeach()
endforeach()
# It has cores to itself, since 200 relays time packets and all must stay verified.
set_tests_properties(faults.fleet.one_message_names_a_dead_machines_relays_and_one_its_return PROPERTIES PROCESSORS 8 COST 100)
# Each runs about a dozen Tors.
set_tests_properties(faults.tor.each_hop_keeps_to_its_list_and_a_refusal_carries_nothing
                     faults.tor.a_follower_behind_the_tor_that_it_restricts_recovers_and_lets_nobody_else_out
                     faults.tor.no_list_outlives_its_verdict_whatever_befalls_its_follower_or_its_file
                     faults.tor.no_stream_and_no_controller_takes_tor_to_an_unlisted_exit
                     faults.tor.a_closed_exit_hop_leaves_onion_services_and_the_users_exclusions_alone
                     faults.tor.a_follower_counts_and_draws_only_what_its_tor_would_use
                     faults.tor.a_follower_gets_through_its_tor_whatever_the_socks_port_demands
                     faults.tor.a_fragment_closes_exits_whatever_becomes_of_its_exclusion_and_an_onion_service_starts
                     faults.tor.a_circuit_ends_when_its_third_hop_of_four_leaves_the_middle_list
                     faults.tor.no_third_hop_of_an_onion_circuit_leaves_the_middle_list PROPERTIES PROCESSORS 3 COST 100)
# It watches for five minutes, in which its Tors are all but idle. So it starts first, and holds fewer cores.
set_tests_properties(faults.tor.exits_stay_closed_after_a_stop_though_a_controller_sets_its_own_exclusion
                     PROPERTIES PROCESSORS 2 COST 1000 TIMEOUT 900)
# Its three nodes sign and deal for 72 seats.
set_tests_properties(faults.addresses.nodes_with_more_addresses_than_one_source_may_have_links PROPERTIES PROCESSORS 3)
# Its 172 relays must complete every epoch, and a node that is short of CPU reports nothing.
set_tests_properties(faults.joins.a_flood_clears_in_a_few_epochs_holds_up_no_new_address_and_gets_no_seat PROPERTIES PROCESSORS 4)
# It waits for 49 epochs.
set_tests_properties(faults.watch.a_loss_is_told_that_is_older_than_the_recent_epochs PROPERTIES COST 100)
