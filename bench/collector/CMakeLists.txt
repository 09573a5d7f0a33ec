add_executable(load_records load_records.cc ipfix_sender.cc)
add_executable(load_routers load_routers.cc)
foreach(target load_records load_routers)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${target}
                        PRIVATE flowstitch_flow flowstitch_batch flowstitch_net flowstitch_upload)
endforeach()
