add_executable(coverage_bench coverage_bench.cc simulated_epoch.cc)
target_include_directories(coverage_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(coverage_bench PRIVATE flowstitch_collector_api flowstitch_controller_planner
                                             flowstitch_testbed_generator)

add_executable(write_summaries write_summaries.cc)
target_link_libraries(write_summaries PRIVATE flowstitch_collector_coverage
                                              flowstitch_collector_replication)
