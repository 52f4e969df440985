# Turns docs/openapi.json into a string literal for src/app/http/api.cpp.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS docs/openapi.json)
file(READ docs/openapi.json openapi)
file(CONFIGURE OUTPUT ${generated_dir}/openapi.inc CONTENT "R\"embedded(@openapi@)embedded\"" @ONLY)
