add_executable(link_event_benchmark link_event_benchmark.cc)
target_link_libraries(link_event_benchmark PRIVATE flowstitch_controller_node
                                                   flowstitch_testbed_scenario)
