add_executable(flood_detection_benchmark detection_benchmark.cc)
target_link_libraries(flood_detection_benchmark PRIVATE flowstitch_router_sampling
                      flowstitch_testbed_traffic)
