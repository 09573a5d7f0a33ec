file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_(main|test)\\.cc$")
add_library(simulation STATIC ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(simulation PUBLIC flowstitch_collector_billing
                      flowstitch_collector_compaction flowstitch_collector_index
                      flowstitch_collector_top flowstitch_collector_totals
                      flowstitch_collector_revisions flowstitch_collector_versions
                      flowstitch_controller_node flowstitch_feed flowstitch_router_node)

if(FLOWSTITCH_SANITIZERS MATCHES address)
  target_compile_definitions(simulation PRIVATE HAS_ADDRESS_SANITIZER)
endif()

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate PRIVATE simulation)

add_test_program(simulation simulation_test.cc)
target_link_libraries(simulation_test PRIVATE simulation)

# Each test is its own process. They are the longest, so they start first. A seed makes over a
# million allocations and can be replayed, so AddressSanitizer need not record their stacks.
gtest_add_tests(TARGET simulation_test TEST_LIST tests)
# One thread runs all nodes, also while one of them waits with a locked mutex. TSan would report the
# mutexes of different nodes as a lock-order inversion.
set_tests_properties(${tests} PROPERTIES COST 1000 ENVIRONMENT
                     "ASAN_OPTIONS=malloc_context_size=2;TSAN_OPTIONS=detect_deadlocks=0")
