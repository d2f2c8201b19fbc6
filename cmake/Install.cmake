# What `cmake --install` and the packages hold.

include(GNUInstallDirs)
set(made ${PROJECT_BINARY_DIR}/packaging)
set(packaging ${PROJECT_SOURCE_DIR}/packaging)
set(data ${CMAKE_INSTALL_DATADIR}/plantain)
file(MAKE_DIRECTORY ${made})

add_custom_command(OUTPUT ${made}/plantain.1.gz ${made}/plantaind.8.gz ${made}/plantain.bash
  COMMAND plantain completion > plantain.bash
  COMMAND plantain manual > plantain.1
  COMMAND gzip -9nf plantain.1
  COMMAND gzip -9n < ${packaging}/plantaind.8 > plantaind.8.gz
  DEPENDS plantain ${packaging}/plantaind.8
  WORKING_DIRECTORY ${made})
add_custom_target(programs ALL DEPENDS plantain plantaind plantaind-lab ${made}/plantain.1.gz)

install(TARGETS plantain plantaind plantaind-lab)
install(FILES ${made}/plantain.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES ${made}/plantaind.8.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES ${made}/plantaind.8.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man8 RENAME plantaind-lab.8.gz)
install(FILES ${made}/plantain.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME plantain)
install(DIRECTORY scenarios topologies wireshark DESTINATION ${data})
install(FILES README.md CHANGELOG.md TYPE DOC)
install(DIRECTORY docs ${packaging}/examples TYPE DOC)
install(FILES ${packaging}/alerts.yml ${packaging}/dashboard.json DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)
install(FILES ${packaging}/plantain.sysusers DESTINATION lib/sysusers.d RENAME plantain.conf COMPONENT service)
# The unit names the programs by their full paths, and the prefix is not known until now.
install(CODE "
  set(BINDIR \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_BINDIR}\")
  configure_file(\"${packaging}/plantaind.service.in\" \"${made}/plantaind.service\" @ONLY)" COMPONENT service)
install(FILES ${made}/plantaind.service DESTINATION lib/systemd/system COMPONENT service)

set(CPACK_PACKAGE_CONTACT "Plantain project")
set(CPACK_PACKAGE_DESCRIPTION
  "Plantain carries IP packets over several loop-free paths in a backbone where\nonly some routers are upgraded. This package holds the router, the operator's\ncommand and a lab that runs a whole network on one machine.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS iproute2)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging}/debian/postinst ${packaging}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
