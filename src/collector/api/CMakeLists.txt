add_module(
  MODULES collector/coverage collector/merge collector/timeline collector/versions
          common/api_client common/formats common/revision
  TEST_MODULES client/console)
target_compile_definitions(flowstitch_collector_api PRIVATE FLOWSTITCH_VERSION="${PROJECT_VERSION}")

# Embeds the web page as raw string literals.
file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
list(FILTER web_files INCLUDE REGEX "\\.(html|css|js|svg)$")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
foreach(web_file IN LISTS web_files)
  cmake_path(GET web_file FILENAME file_name)
  file(READ ${web_file} content)
  string(APPEND initializers "{\"${file_name}\", R\"web(${content})web\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/collector/api/web_files.inc
     CONTENT "@initializers@" @ONLY)
