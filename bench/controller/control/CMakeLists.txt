add_executable(control_benchmark control_benchmark.cc flow_network.cc model_table.cc
                                 steady_coverage.cc)
target_link_libraries(control_benchmark PRIVATE control_model flowstitch_router_node
                                                flowstitch_testbed_traffic)
