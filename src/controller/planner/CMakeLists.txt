add_module(MODULES common/formats)
target_compile_options(flowstitch_controller_planner PRIVATE -fopenmp-simd)

if(TARGET controller_planner_test)
  pkg_check_modules(clp REQUIRED QUIET IMPORTED_TARGET clp)
  target_link_libraries(controller_planner_test PRIVATE PkgConfig::clp)
endif()
