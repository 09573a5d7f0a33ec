add_executable(flood_detection_benchmark detection_benchmark.cc)
target_link_libraries(flood_detection_benchmark PRIVATE flowstitch_router_sampling
                      flowstitch_testbed_traffic)
add_executable(flood_benchmark flood_benchmark.cc)
target_include_directories(flood_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(flood_benchmark PRIVATE flowstitch_router_sampling)
