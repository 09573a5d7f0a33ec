add_executable(convergence_benchmark convergence_benchmark.cc)
target_link_libraries(convergence_benchmark PRIVATE flowstitch_collector_merge
                                                    flowstitch_router_sampling)
