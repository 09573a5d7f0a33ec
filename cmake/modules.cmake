# add_unit_test(NAME SOURCE...) builds the GoogleTest program NAME_test.
add_custom_target(unit_tests)
function(add_unit_test name)
  add_executable(${name}_test ${ARGN})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_options(${name}_test PRIVATE -Og)  # Assertions take long to optimize.
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main)
  add_dependencies(unit_tests ${name}_test)
  add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endfunction()

# import_package(NAME) defines the target PkgConfig::NAME. Abseil is linked statically, because
# loading its 13 shared libraries would add a quarter to the start of every command.
function(import_package name)
  if(name MATCHES "^absl_")
    set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
  endif()
  pkg_check_modules(${name} REQUIRED QUIET IMPORTED_TARGET GLOBAL ${name})
endfunction()

# add_module(NAME [MODULES module...] [PACKAGES pkg-config-name...] [LIBRARIES library...]
#            [TEST_MODULES module...])
#
# Builds the .cc and .proto files of the current directory as the library flowstitch_NAME, and
# tests/NAME/*.cc as the test program NAME_test.
function(add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 ARG "" "" "MODULES;PACKAGES;LIBRARIES;TEST_MODULES")
  list(TRANSFORM ARG_MODULES PREPEND flowstitch_)
  list(TRANSFORM ARG_TEST_MODULES PREPEND flowstitch_)
  set(target flowstitch_${name})
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})

  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  foreach(schema IN LISTS schemas)
    cmake_path(GET schema STEM stem)
    set(outputs ${generated_directory}/${name}/${stem}.pb.cc
                ${generated_directory}/${name}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory}
              ${schema}
      DEPENDS ${schema})
    set_source_files_properties(${outputs} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    list(APPEND sources ${outputs})
  endforeach()

  add_library(${target} STATIC ${sources})
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(${target} PUBLIC ${ARG_MODULES} ${ARG_LIBRARIES})
  set(packages)
  foreach(package IN LISTS ARG_PACKAGES)
    import_package(${package})
    list(APPEND packages PkgConfig::${package})
  endforeach()
  target_link_libraries(${target} PRIVATE ${packages})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${name}/*.cc)
  if(FLOWSTITCH_BUILD_TESTS AND test_sources)
    add_unit_test(${name} ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${target} ${ARG_TEST_MODULES} ${packages})
  endif()
endfunction()
