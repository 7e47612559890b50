# libweir.so, and what `cmake --install` copies. scripts/package starts from that.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# The client's modules go into both weir and libweir.so. No function of theirs can be replaced at
# run time, so the compiler may still inline them.
foreach(module base io rpc topology log pool wire lease client)
  set_target_properties(weir_${module} PROPERTIES POSITION_INDEPENDENT_CODE ON)
  target_compile_options(weir_${module} PRIVATE -fno-semantic-interposition)
endforeach()

# Before 1.0, each minor version may change the binary interface.
set(exports ${PROJECT_SOURCE_DIR}/cmake/exports.map)
add_library(libweir SHARED src/client/client.cc)
add_library(weir::client ALIAS libweir)
set_target_properties(libweir PROPERTIES OUTPUT_NAME weir EXPORT_NAME client LINK_DEPENDS ${exports}
                      SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_compile_features(libweir PUBLIC cxx_std_20)
target_include_directories(libweir INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(libweir PRIVATE weir_client)
target_link_options(libweir PRIVATE
                    LINKER:--version-script=${exports},--no-undefined,--gc-sections,--as-needed)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/weir)
install(TARGETS weir)
install(TARGETS libweir EXPORT weir INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/weir TYPE INCLUDE)
install(EXPORT weir NAMESPACE weir:: FILE weirConfig.cmake DESTINATION ${package_folder})
write_basic_package_version_file(weirConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/weirConfigVersion.cmake DESTINATION ${package_folder})

install(DIRECTORY packaging/etc packaging/systemd DESTINATION ${CMAKE_INSTALL_DATADIR}/weir)
install(FILES monitoring/alerts.yml monitoring/dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/weir)
install(FILES README.md TYPE DOC)
install(FILES CHANGELOG.md TYPE DOC)
install(DIRECTORY docs examples journal TYPE DOC PATTERN build EXCLUDE PATTERN __pycache__ EXCLUDE)
