file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(flowstitch ${sources})
target_compile_definitions(flowstitch PRIVATE FLOWSTITCH_VERSION="${PROJECT_VERSION}")
# This directory only parses options, and CLI11 takes three times as long to compile at -O2.
target_compile_options(flowstitch PRIVATE -Og)

file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src
     ${PROJECT_SOURCE_DIR}/src/*/CMakeLists.txt)
list(TRANSFORM modules REPLACE "(.*)/CMakeLists.txt" "flowstitch_\\1")
list(REMOVE_ITEM modules flowstitch_cli)
target_link_libraries(flowstitch PRIVATE ${modules})
# The dynamic linker searches libraries in link order, and these two define most symbols.
target_link_options(flowstitch PRIVATE -lcrypto -lstdc++)
install(TARGETS flowstitch)
