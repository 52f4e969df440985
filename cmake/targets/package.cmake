# `cmake --install` and the Debian package. mosaic finds its extractor in its own folder.
install(TARGETS mosaic mosaic-extract mosaic-extract-jpeg DESTINATION bin)
install(FILES packaging/mosaic.service DESTINATION lib/systemd/system)
# Early in the order, so that any setting of the administrator's wins.
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 10-mosaic.conf)
install(FILES README.md CHANGELOG.md packaging/peer.conf packaging/alerts.yml DESTINATION share/doc/mosaic)
install(DIRECTORY docs DESTINATION share/doc/mosaic)

# Debian's Python looks in lib/python3 below /usr only, and elsewhere in a folder with its version.
execute_process(COMMAND /usr/bin/python3 -c "import sysconfig; print(sysconfig.get_python_version(), end='')"
                OUTPUT_VARIABLE python_version)
install(CODE "set(python_version ${python_version})\nset(client [[${CMAKE_SOURCE_DIR}/python/mosaic_client]])")
install(CODE [[
  if(CMAKE_INSTALL_PREFIX MATCHES "/usr$" OR NOT python_version)
    set(python_version 3)
  endif()
  file(INSTALL "${client}" DESTINATION "${CMAKE_INSTALL_PREFIX}/lib/python${python_version}/dist-packages"
       PATTERN __pycache__ EXCLUDE)
]])

# The notices of the libraries that are compiled into the programs.
install(CODE "set(notice [[${CMAKE_SOURCE_DIR}/packaging/copyright]])")
install(CODE [[
  set(folder "${CMAKE_INSTALL_PREFIX}/share/doc/mosaic")
  file(REMOVE "$ENV{DESTDIR}${folder}/copyright")
  file(INSTALL "${notice}" DESTINATION "${folder}")
  foreach(package libboost1.81-dev libcli11-dev libfmt-dev libopencv-core-dev libprotobuf-dev libsodium-dev
                  libminiupnpc-dev libnatpmp-dev libssl-dev libutf8proc-dev libxxhash-dev nlohmann-json3-dev)
    # Some systems are set up to keep no documentation.
    set(text "See /usr/share/doc/${package}/copyright in that Debian package.\n")
    if(EXISTS /usr/share/doc/${package}/copyright)
      file(READ /usr/share/doc/${package}/copyright text)
    endif()
    file(APPEND "$ENV{DESTDIR}${folder}/copyright" "\n==== ${package} ====\n\n${text}")
  endforeach()
]])

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Mosaic developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "search by image on a network of peers")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION graphics)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_SOURCE_DIR}/packaging/postinst ${CMAKE_SOURCE_DIR}/packaging/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
# Loaded at run time, where dpkg-shlibdeps does not see it.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libcurl4 (>= 7.88), libloc1, libloc-database")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ca-certificates, python3-numpy")
include(CPack)
