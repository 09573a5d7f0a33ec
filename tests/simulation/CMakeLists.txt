file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_(main|test)\\.cc$")
add_library(simulation STATIC ${sources})
target_include_directories(simulation PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(simulation PUBLIC flowstitch_collector_billing
                      flowstitch_collector_replication flowstitch_collector_versions
                      flowstitch_controller_node flowstitch_feed flowstitch_router_node)

if(FLOWSTITCH_SANITIZERS MATCHES address)
  target_compile_definitions(simulation PRIVATE HAS_ADDRESS_SANITIZER)
endif()

add_executable(simulate simulate_main.cc)
target_link_libraries(simulate PRIVATE simulation)

add_unit_test(simulation simulation_test.cc)
target_link_libraries(simulation_test PRIVATE simulation)

# These are the longest tests, so they start first, and on two cores. A seed makes over a million
# allocations and can be replayed, so AddressSanitizer need not record their stacks.
set(basic_profile_test SimulationTest.KeepsEveryPromiseUnderRandomFaults)
# One thread runs all nodes, also while one of them waits with a locked mutex. TSan would report the
# mutexes of different nodes as a lock-order inversion.
set(sanitizer_options ASAN_OPTIONS=malloc_context_size=2 TSAN_OPTIONS=detect_deadlocks=0)
add_test(NAME simulation_basic COMMAND simulation_test --gtest_filter=${basic_profile_test})
set_tests_properties(simulation_basic PROPERTIES COST 1000 ENVIRONMENT "${sanitizer_options}")
set_tests_properties(simulation PROPERTIES COST 1000 ENVIRONMENT
                     "${sanitizer_options};GTEST_FILTER=-${basic_profile_test}")
