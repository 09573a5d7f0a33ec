# tests/fuzz/run configures a build directory with this instrumentation.
if(NOT FLOWSTITCH_SANITIZERS MATCHES "fuzzer-no-link")
  return()
endif()

function(add_fuzzer name module)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_fuzzer PRIVATE flowstitch_${module})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
endfunction()

add_fuzzer(address_list common_address_list)
add_fuzzer(assignment router_sampling)
add_fuzzer(batch common_batch)
add_fuzzer(capture router_capture)
add_fuzzer(filter collector_query_request)
add_fuzzer(object_file common_storage)
add_fuzzer(packet router_capture)
