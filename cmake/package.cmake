# The files beside the program, and the Debian package that scripts/package builds.
install(PROGRAMS packaging/flowstitch-etcd DESTINATION bin)
install(DIRECTORY examples packaging/prometheus DESTINATION share/flowstitch)
install(DIRECTORY docs DESTINATION share/doc/flowstitch)
configure_file(packaging/debian/changelog changelog COPYONLY)
execute_process(COMMAND gzip -9nkf ${PROJECT_BINARY_DIR}/changelog COMMAND_ERROR_IS_FATAL ANY)
install(FILES README.md CHANGELOG.md packaging/debian/copyright ${PROJECT_BINARY_DIR}/changelog.gz
        DESTINATION share/doc/flowstitch)
# The prefix is known only at installation: /usr for the package, and /usr/local by default.
install(CODE "set(source_directory \"${PROJECT_SOURCE_DIR}\")
              set(unit_directory \"${PROJECT_BINARY_DIR}/systemd\")")
install(CODE [[
  file(REMOVE_RECURSE ${unit_directory})
  file(GLOB units ${source_directory}/packaging/systemd/*)
  foreach(unit IN LISTS units)
    file(READ ${unit} text)
    string(REPLACE /usr/bin/flowstitch ${CMAKE_INSTALL_PREFIX}/bin/flowstitch text "${text}")
    cmake_path(GET unit FILENAME name)
    file(WRITE ${unit_directory}/${name} "${text}")
  endforeach()]])
install(DIRECTORY ${PROJECT_BINARY_DIR}/systemd/ DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "flowstitch maintainers <maintainers@flowstitch.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Network-wide flow sampling for backbone operators")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Routers divide the flow hash space among themselves, so that together they
record nearly every flow exactly once within their memory budgets. This package
contains the router, controller, collector, topology feed and client commands.")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, bgpdump, bzip2")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
include(CPack)
