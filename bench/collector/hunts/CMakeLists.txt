add_executable(write_hunt_history write_hunt_history.cc skewed_flows.cc)
target_include_directories(write_hunt_history PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(write_hunt_history
                      PRIVATE flowstitch_collector_index flowstitch_collector_replication)
