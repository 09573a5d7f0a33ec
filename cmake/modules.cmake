# use_precompiled_header(TARGET KIND) affects only sanitizer builds. KIND is module or test, because
# the header must be compiled at the target's optimization level.
function(use_precompiled_header target kind)
  if(FLOWSTITCH_SANITIZERS)
    target_precompile_headers(${target} REUSE_FROM precompiled_${kind})
  endif()
endfunction()

# Assertions take long to optimize, so tests use the level that each compiler builds fastest.
set(test_optimization_level $<IF:$<CXX_COMPILER_ID:GNU>,-Og,-O0>)
if(FLOWSTITCH_SANITIZERS)
  # The header and its users need the same language options and instruction sets.
  add_compile_options(-fopenmp-simd $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mpopcnt>)
  file(CONFIGURE OUTPUT generated/empty.cc CONTENT "")
  foreach(kind module test)
    add_library(precompiled_${kind} OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/generated/empty.cc)
    target_precompile_headers(precompiled_${kind} PRIVATE cmake/precompiled.h)
  endforeach()
  target_precompile_headers(precompiled_test PRIVATE <gtest/gtest.h>)
  target_compile_options(precompiled_test PRIVATE ${test_optimization_level})
  target_link_libraries(precompiled_test PRIVATE GTest::gtest_main)
endif()

# add_test_program(NAME SOURCE...) builds the GoogleTest program NAME_test.
add_custom_target(unit_tests)
function(add_test_program name)
  add_executable(${name}_test ${ARGN})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_options(${name}_test PRIVATE ${test_optimization_level})
  use_precompiled_header(${name}_test test)
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main)
  add_dependencies(unit_tests ${name}_test)
endfunction()

# add_unit_test(NAME SOURCE...) also registers it with CTest, in shards that run side by side.
function(add_unit_test name)
  add_test_program(${name} ${ARGN})
  foreach(shard RANGE 3)
    add_test(NAME ${name}/${shard} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    set_tests_properties(${name}/${shard} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()

# import_package(NAME) defines the target PkgConfig::NAME. Abseil is linked statically, because
# loading its 13 shared libraries would add a quarter to the start of every command.
function(import_package name)
  if(name MATCHES "^absl_")
    set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
  endif()
  pkg_check_modules(${name} REQUIRED QUIET IMPORTED_TARGET GLOBAL ${name})
endfunction()

# add_module([MODULES module...] [PACKAGES pkg-config-name...] [LIBRARIES library...]
#            [TEST_MODULES module...] [TEST_LIBRARIES library...])
#
# A module is a directory below src, such as common/base. Builds its .cc and .proto files as the
# library flowstitch_common_base, and tests/common/base/*.cc as the program common_base_test.
function(add_module)
  cmake_parse_arguments(PARSE_ARGV 0 ARG "" ""
                        "MODULES;PACKAGES;LIBRARIES;TEST_MODULES;TEST_LIBRARIES")
  file(RELATIVE_PATH module ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  string(REPLACE / _ name ${module})
  foreach(module_list ARG_MODULES ARG_TEST_MODULES)
    list(TRANSFORM ${module_list} REPLACE / _)
    list(TRANSFORM ${module_list} PREPEND flowstitch_)
  endforeach()
  set(target flowstitch_${name})
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})

  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  set(schema_outputs)
  foreach(schema IN LISTS schemas)
    cmake_path(GET schema STEM stem)
    set(outputs ${generated_directory}/${module}/${stem}.pb.cc
                ${generated_directory}/${module}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory}
              ${schema}
      DEPENDS ${schema})
    set_source_files_properties(${outputs} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    list(APPEND schema_outputs ${outputs})
  endforeach()

  add_library(${target} STATIC ${sources} ${schema_outputs})
  # As a part of the library, protoc would wait for the libraries below it, and so would every
  # module that includes its headers.
  add_custom_target(${target}_schemas DEPENDS ${schema_outputs})
  add_dependencies(${target} ${target}_schemas)
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX)
  use_precompiled_header(${target} module)
  add_dependencies(${target} check_role_includes)
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(${target} PUBLIC ${ARG_MODULES} ${ARG_LIBRARIES})
  set(packages)
  foreach(package IN LISTS ARG_PACKAGES)
    import_package(${package})
    list(APPEND packages PkgConfig::${package})
  endforeach()
  target_link_libraries(${target} PRIVATE ${packages})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${module}/*.cc)
  if(FLOWSTITCH_BUILD_TESTS AND test_sources)
    add_unit_test(${name} ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${target} ${ARG_TEST_MODULES} ${packages}
                                               ${ARG_TEST_LIBRARIES})
  endif()
endfunction()
