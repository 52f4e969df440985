# mosaic-extract, the only program that links the picture libraries.
find_package(PkgConfig REQUIRED)
find_package(GTest REQUIRED)
enable_testing()
pkg_check_modules(VIPS REQUIRED IMPORTED_TARGET vips-cpp)
# OpenCV's own CMake files come only with all its modules, which would install 140 libraries.
find_path(OPENCV_INCLUDE_DIR opencv2/features2d.hpp PATH_SUFFIXES opencv4 REQUIRED)
add_library(picture_libraries INTERFACE)
target_include_directories(picture_libraries SYSTEM INTERFACE ${OPENCV_INCLUDE_DIR})
target_link_libraries(picture_libraries INTERFACE PkgConfig::VIPS opencv_features2d opencv_core)

mosaic_layer(extractor vision)
target_link_libraries(mosaic_extractor PUBLIC picture_libraries)

add_executable(mosaic-extract src/extractor/main.cpp)
target_link_libraries(mosaic-extract PRIVATE mosaic_extractor)
add_dependencies(programs mosaic-extract)
if(MOSAIC_SANITIZE MATCHES thread)
  target_sources(mosaic-extract PRIVATE tests/extractor/sanitizer_options.cpp)
endif()

file(GLOB extractor_test_sources CONFIGURE_DEPENDS tests/extractor/*.cpp)
add_executable(extractor_tests ${extractor_test_sources})
target_include_directories(extractor_tests PRIVATE ${CMAKE_SOURCE_DIR})
target_link_libraries(extractor_tests PRIVATE mosaic_app PkgConfig::VIPS GTest::gtest_main)
add_dependencies(extractor_tests mosaic-extract)
add_test(NAME extractor COMMAND extractor_tests)
