# add_program(NAME SOURCE...) builds and installs an executable.
function(add_program name)
  add_executable(${name} ${ARGN})
  target_compile_definitions(${name} PRIVATE FLOWSTITCH_VERSION="${PROJECT_VERSION}")
  # This directory only parses options, and CLI11 takes three times as long to compile at -O2.
  target_compile_options(${name} PRIVATE -Og)
  # The dynamic linker searches libraries in link order, and these two define most symbols.
  target_link_options(${name} PRIVATE -lcrypto -lstdc++)
  install(TARGETS ${name})
endfunction()

add_program(flowstitch-router node_options.cc program.cc router_main.cc router_options.cc)
target_link_libraries(flowstitch-router PRIVATE flowstitch_router_node)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/router_main\\.cc$")
add_program(flowstitch ${sources})
add_dependencies(flowstitch flowstitch-router)

file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src
     ${PROJECT_SOURCE_DIR}/src/CMakeLists.txt)
list(TRANSFORM modules REPLACE "(.*)/CMakeLists.txt" "flowstitch_\\1")
list(TRANSFORM modules REPLACE / _)
list(REMOVE_ITEM modules flowstitch_cli)
target_link_libraries(flowstitch PRIVATE ${modules})
