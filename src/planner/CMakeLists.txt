add_module(planner MODULES base formats topology)
target_compile_options(flowstitch_planner PRIVATE -fopenmp-simd)

if(TARGET planner_test)
  pkg_check_modules(clp REQUIRED QUIET IMPORTED_TARGET clp)
  target_link_libraries(planner_test PRIVATE PkgConfig::clp)
endif()
