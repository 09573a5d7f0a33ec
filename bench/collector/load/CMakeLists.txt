add_executable(load_records load_records.cc ipfix_sender.cc)
add_executable(load_routers load_routers.cc)
add_executable(upload_bursts upload_bursts.cc)
foreach(target load_records load_routers upload_bursts)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${target}
                        PRIVATE flowstitch_common_batch flowstitch_common_net
                      flowstitch_common_upload)
endforeach()

add_executable(write_epochs write_epochs.cc)
target_link_libraries(write_epochs PRIVATE flowstitch_collector_replication flowstitch_common_batch)

add_executable(write_history write_history.cc)
target_include_directories(write_history PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(write_history PRIVATE flowstitch_collector_replication flowstitch_common_batch)
