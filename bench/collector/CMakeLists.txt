add_executable(load_records load_records.cc ipfix_sender.cc)
target_include_directories(load_records PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(load_records PRIVATE flowstitch_flow flowstitch_batch flowstitch_net
                                           flowstitch_upload)
