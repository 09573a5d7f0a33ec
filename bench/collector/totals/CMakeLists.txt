add_executable(write_totals write_totals.cc)
target_link_libraries(write_totals PRIVATE flowstitch_collector_totals
                                           flowstitch_collector_replication)
