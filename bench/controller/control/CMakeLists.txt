add_library(flow_network STATIC flow_network.cc model_table.cc steady_coverage.cc)
target_link_libraries(flow_network PUBLIC control_model flowstitch_router_node
                                          flowstitch_testbed_traffic)
add_executable(control_benchmark control_benchmark.cc)
target_link_libraries(control_benchmark PRIVATE flow_network)
add_unit_test(surge_end surge_end_test.cc)
target_link_libraries(surge_end_test PRIVATE flow_network)
