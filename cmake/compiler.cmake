set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
# No -march: the binaries run on any x86-64, and the libraries pick their vector code at run time.
# Line tables stay in so that a profile or a crash names its source.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-fmacro-prefix-map=${CMAKE_SOURCE_DIR}/=)  # so that checkouts share ccache's results
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)

if(TIDEMESH_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  # Relocations and line tables are a large part of a sanitized program, and sixty of those have filled a disk.
  add_link_options(-fsanitize=address,undefined LINKER:-z,pack-relative-relocs,--compress-debug-sections=zlib)
endif()

if(TIDEMESH_FUZZ)
  # Clang 19 warns of what libstdc++ 12 uses inside std::stable_sort.
  add_compile_options(-fsanitize=fuzzer-no-link -Wno-deprecated-declarations)
endif()

# With it GCC collects garbage less often, and compiles a unit a tenth sooner. The code is the same.
set(larger_heap --param=ggc-min-heapsize=500000)

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR} CCACHE_NOHASHDIR=1
    CCACHE_IGNOREOPTIONS=${larger_heap} ${CCACHE})
endif()
