# Other presets only compile the fuzzer, so that it keeps up with the parsers.
add_library(fuzz_inputs OBJECT tests/fuzz/inputs.cpp)
target_link_libraries(fuzz_inputs PUBLIC mosaic_app)
if(MOSAIC_SANITIZE MATCHES fuzzer)
  add_executable(fuzz-inputs)
  target_link_libraries(fuzz-inputs PRIVATE fuzz_inputs)
  target_link_options(fuzz-inputs PRIVATE -fsanitize=fuzzer)
endif()
