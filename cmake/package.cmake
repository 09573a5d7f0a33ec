# The files beside the program, and the Debian package that scripts/package builds.
install(DIRECTORY examples packaging/prometheus DESTINATION share/flowstitch)
install(DIRECTORY docs DESTINATION share/doc/flowstitch)
install(FILES README.md DESTINATION share/doc/flowstitch)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "flowstitch maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Network-wide flow sampling for backbone operators")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)
include(CPack)
