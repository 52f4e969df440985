# The layers of `mosaic` are compiled by a profile of its runs, which `make profile` records in mosaic.profdata. A peer
# mostly runs with cold caches, so it gains from having the code that it uses close together. A function that has changed
# since, or that never ran, is compiled as usual. See journal/cheap-messages.md.
set(MOSAIC_PROFILE "" CACHE STRING "Whether to `use` the profile, to `record` one, or neither")

# The profile must name private functions alike wherever the sources lie.
set(profile_options "SHELL:-mllvm -static-func-full-module-prefix=false")
if(MOSAIC_PROFILE STREQUAL record)
  list(APPEND profile_options -fprofile-generate)
  add_link_options(-fprofile-generate)
elseif(MOSAIC_PROFILE STREQUAL use)
  # Under a name that changes with it, so that a new profile rebuilds everything.
  file(SHA1 ${CMAKE_CURRENT_LIST_DIR}/mosaic.profdata digest)
  configure_file(${CMAKE_CURRENT_LIST_DIR}/mosaic.profdata ${digest}.profdata COPYONLY)
  list(APPEND profile_options -fprofile-use=${digest}.profdata -Wno-backend-plugin
                              -ffunction-sections -fdata-sections)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    list(APPEND profile_options -fsplit-machine-functions)
  endif()
  add_link_options(-Wl,-z,keep-text-section-prefix)
else()
  set(profile_options "")
endif()

function(mosaic_profile)
  foreach(layer IN LISTS ARGN)
    target_compile_options(mosaic_${layer} PRIVATE ${profile_options})
  endforeach()
endfunction()
