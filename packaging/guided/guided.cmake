# Builds only the node, for packaging/guided/build. What the training call never runs gains nothing from its
# profile, so that is linked from the plain build in TIDEMESH_PLAIN_BUILD. See journal/build-time.md.
set(trained_modules base coding wire playout receive governor mesh keepers audience meeting estimate control route
  flow relay keys files guest webrtc overview node platform client session field daemon)
set(untrained_files "/daemon/(cli/|store/|api/http_server)")  # one that shares a unit is compiled again with it

add_library(tm_page_files INTERFACE)
target_link_libraries(tm_page_files INTERFACE ${TIDEMESH_PLAIN_BUILD}/web/libtm_page_files.a)
add_subdirectory(src)

get_directory_property(libraries DIRECTORY src BUILDSYSTEM_TARGETS)
list(FILTER libraries INCLUDE REGEX "^tm_")
foreach(library IN LISTS libraries)
  string(REGEX REPLACE "^tm_" "" module ${library})
  get_target_property(files ${library} SOURCES)
  foreach(file IN LISTS files)
    get_source_file_property(unit ${file} DIRECTORY src UNITY_GROUP)
    if(NOT module IN_LIST trained_modules OR (file MATCHES ${untrained_files} AND unit STREQUAL NOTFOUND))
      set_source_files_properties(${file} DIRECTORY src PROPERTIES HEADER_FILE_ONLY ON)
    endif()
  endforeach()
  set_target_properties(${library} PROPERTIES LINKER_LANGUAGE CXX)  # it may now be empty
  list(APPEND archives ${TIDEMESH_PLAIN_BUILD}/src/lib${library}.a)
endforeach()

# The trained objects come first, so the linker takes their copy of each function and template.
foreach(module IN LISTS trained_modules)
  target_sources(tidemesh PRIVATE $<TARGET_OBJECTS:tm_${module}>)
endforeach()
list(JOIN archives , archives)
set_target_properties(tidemesh PROPERTIES LINK_LIBRARIES "$<LINK_GROUP:RESCAN,${archives}>;tm_daemon")
