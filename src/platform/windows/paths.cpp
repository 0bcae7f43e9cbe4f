// GCC 12.2's library reads a path's bytes as Latin-1, though it writes them as UTF-8. The linker puts this in
// place of that one conversion: see src/CMakeLists.txt.

#include "platform/windows/win32.h"

#include <locale>

extern "C" std::codecvt_base::result path_from_utf8(
    const void* /*facet*/, std::mbstate_t& /*state*/, const char* from, const char* from_end,
    const char*& from_next, wchar_t* to, wchar_t* to_end,
    wchar_t*& to_next) asm("__wrap_" TIDEMESH_PATH_CONVERSION);

std::codecvt_base::result path_from_utf8(const void* /*facet*/, std::mbstate_t& /*state*/, const char* from,
                                         const char* from_end, const char*& from_next, wchar_t* to,
                                         wchar_t* to_end, wchar_t*& to_next) {
  from_next = from_end;
  to_next = to + MultiByteToWideChar(CP_UTF8, 0, from, static_cast<int>(from_end - from), to,
                                     static_cast<int>(to_end - to));
  return to_next > to || from == from_end ? std::codecvt_base::ok : std::codecvt_base::error;
}
