# For Windows 10 and later. Large files of templates overflow the usual object format.
add_compile_definitions(_WIN32_WINNT=0x0A00 WIN32 WIN32_LEAN_AND_MEAN NOGDI NOMINMAX _USE_MATH_DEFINES)
add_compile_options(-Wa,-mbig-obj -include ${CMAKE_CURRENT_LIST_DIR}/prelude.h)
# As much stack as on Linux.
add_link_options(LINKER:--stack,8388608,--dynamicbase,--high-entropy-va,--nxcompat)
string(APPEND CMAKE_CXX_STANDARD_LIBRARIES " -lws2_32 -lmswsock -liphlpapi -lwinmm -lbcrypt -lcrypt32")

enable_language(RC)
configure_file(${CMAKE_CURRENT_LIST_DIR}/tidemesh.rc.in tidemesh.rc)
set(program_resources ${CMAKE_BINARY_DIR}/tidemesh.rc)
