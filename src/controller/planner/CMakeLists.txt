add_module(MODULES common/formats common/protocol PACKAGES absl_flat_hash_map libxxhash)
target_compile_options(flowstitch_controller_planner PRIVATE -fopenmp-simd
                       $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mpopcnt>)

if(TARGET controller_planner_test)
  pkg_check_modules(clp REQUIRED QUIET IMPORTED_TARGET clp)
  target_link_libraries(controller_planner_test PRIVATE PkgConfig::clp)
endif()
if(FLOWSTITCH_SANITIZERS MATCHES thread)
  target_compile_definitions(flowstitch_controller_planner PRIVATE HAS_THREAD_SANITIZER)
endif()
