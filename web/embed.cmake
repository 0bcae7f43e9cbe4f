# cmake -DFILES=a;b -DOUTPUT=page_files.cpp -P embed.cmake: defines page_file() of daemon/api/page_files.h.
# With -DFOLDER=f -DFUNCTION=effect_file it defines that instead, for all the files in f.
if(FOLDER)
  file(GLOB FILES ${FOLDER}/*)
else()
  set(FUNCTION page_file)
endif()
set(cases "")
foreach(path ${FILES})
  get_filename_component(name ${path} NAME)
  file(SIZE ${path} size)
  file(READ ${path} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" escaped ${hex})
  string(APPEND cases "  if (name == \"${name}\") return std::string_view{\"${escaped}\", ${size}};\n")
endforeach()
file(WRITE ${OUTPUT} "#include \"daemon/api/page_files.h\"

std::optional<std::string_view> tidemesh::${FUNCTION}(std::string_view name) {
${cases}  return std::nullopt;
}
")
