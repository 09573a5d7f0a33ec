# Fails the build if a file in src includes a header of another role. Only testbed and cli may use
# the roles. The build runs this file as a script.
if(NOT CMAKE_SCRIPT_MODE_FILE)
  add_custom_target(check_role_includes ${CMAKE_COMMAND} -P ${CMAKE_CURRENT_LIST_FILE}
                    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src COMMENT "Checking role includes")
  return()
endif()

foreach(role admin client collector common controller feed router)
  file(GLOB_RECURSE sources ${role}/*.c ${role}/*.cc ${role}/*.h ${role}/*.proto)
  foreach(source IN LISTS sources)
    file(STRINGS ${source} includes REGEX "^(#include|import) \"")
    list(FILTER includes EXCLUDE REGEX "\"(common|${role})/")
    if(includes)
      message(SEND_ERROR "${source} may include only common/ and ${role}/, but has ${includes}")
    endif()
  endforeach()
endforeach()
