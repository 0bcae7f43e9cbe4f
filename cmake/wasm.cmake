# WebAssembly for the page. It is the same whatever the programs are built for, so it has a compiler and
# options of its own, and takes its headers from the machine that builds.
find_program(WASM_COMPILER clang++-19 REQUIRED)
find_path(WASM_HEADERS boost/version.hpp PATHS /usr/include NO_CMAKE_FIND_ROOT_PATH REQUIRED)

set(wasm_folder ${CMAKE_BINARY_DIR}/wasm)
file(MAKE_DIRECTORY ${wasm_folder}/include)
foreach(library boost fmt tl)  # only these: the C library's headers lie beside them
  file(CREATE_LINK ${WASM_HEADERS}/${library} ${wasm_folder}/include/${library} SYMBOLIC)
endforeach()

# tidemesh_wasm(NAME SOURCE...) builds wasm/NAME.wasm from sources that are named from the project's root, and
# adds it to the list wasm_modules. A script takes its bytes with `import bytes from "wasm/NAME.wasm"`.
# web/wasm/exports.h and web/src/wasm.ts are the two sides of a call.
function(tidemesh_wasm name)
  set(compiler ${WASM_COMPILER} --target=wasm32-wasi -msimd128 -mbulk-memory -O2 -fno-exceptions -fno-rtti)
  foreach(source ${ARGN} web/wasm/exports.cpp)
    string(MAKE_C_IDENTIFIER ${name}/${source} object)
    set(object ${wasm_folder}/${object}.o)
    add_custom_command(OUTPUT ${object}
      COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${compiler} -std=c++20 -DNDEBUG -DFMT_HEADER_ONLY
              -ffile-prefix-map=${CMAKE_SOURCE_DIR}/= -I${CMAKE_SOURCE_DIR}/src -I${CMAKE_SOURCE_DIR}/web/wasm
              -isystem ${wasm_folder}/include -MD -MF ${object}.d -c ${CMAKE_SOURCE_DIR}/${source} -o ${object}
      DEPENDS ${CMAKE_SOURCE_DIR}/${source}
      DEPFILE ${object}.d
      COMMENT "Building ${source} for WebAssembly"
      VERBATIM)
    list(APPEND objects ${object})
  endforeach()
  set(module ${wasm_folder}/${name}.wasm)
  add_custom_command(OUTPUT ${module}
    COMMAND ${compiler} -mexec-model=reactor -s -Wl,--stack-first ${objects} -o ${module}
    DEPENDS ${objects}
    COMMENT "Linking ${name}.wasm"
    VERBATIM)
  set(wasm_modules ${wasm_modules} ${module} PARENT_SCOPE)
endfunction()
