#include "platform/process.h"

#include "platform/windows/win32.h"

#include <fcntl.h>
#include <io.h>
#include <objbase.h>
#include <shellapi.h>

#include <cstdio>

namespace tidemesh {
namespace {

// As after a double click: the window goes when this process does.
bool has_window_to_itself() {
  DWORD process;
  return GetConsoleProcessList(&process, 1) == 1;
}

}  // namespace

const char* const kUsualStateFolder = "%LOCALAPPDATA%\\Tidemesh";
const char* const kUsualConfigFile = "%LOCALAPPDATA%\\Tidemesh\\config.toml";
const bool kStartsByDoubleClick = true;

// The manifest makes arguments and the environment UTF-8.
void prepare_process() {
  SetConsoleOutputCP(CP_UTF8);
  _setmode(_fileno(stdin), _O_BINARY);
  _setmode(_fileno(stdout), _O_BINARY);
  if (!has_window_to_itself()) return;
  SetConsoleTitleW(L"Tidemesh");
  // A click in the window would select text, and the next line of the log would halt the node until it was
  // let go.
  const HANDLE keyboard = GetStdHandle(STD_INPUT_HANDLE);
  if (DWORD mode; GetConsoleMode(keyboard, &mode))
    SetConsoleMode(keyboard, (mode | ENABLE_EXTENDED_FLAGS) & ~ENABLE_QUICK_EDIT_MODE);
}

void let_last_words_be_read() {
  if (!has_window_to_itself() || !output_is_a_terminal()) return;
  std::fputs("Press Enter to close this window.\n", stderr);
  std::getchar();
}

// Not the folder that roams with the user: two machines must not share an identity.
std::filesystem::path default_state_folder() {
  const wchar_t* local = _wgetenv(L"LOCALAPPDATA");
  return std::filesystem::path{local ? local : L"."} / "Tidemesh";
}

std::filesystem::path default_config_file() { return default_state_folder() / "config.toml"; }

std::string user_name() {
  const wchar_t* user = _wgetenv(L"USERNAME");
  return std::filesystem::path{user ? user : L""}.string();
}

bool input_is_a_file() { return GetFileType(GetStdHandle(STD_INPUT_HANDLE)) == FILE_TYPE_DISK; }

bool output_is_a_terminal() {
  DWORD mode;
  return GetConsoleMode(GetStdHandle(STD_OUTPUT_HANDLE), &mode);
}

bool output_was_closed() { return GetLastError() == ERROR_NO_DATA || GetLastError() == ERROR_BROKEN_PIPE; }

bool sync_output() {
  const HANDLE output = GetStdHandle(STD_OUTPUT_HANDLE);
  return GetFileType(output) != FILE_TYPE_DISK || FlushFileBuffers(output);
}

bool close_output() { return std::freopen("NUL", "w", stdout); }

void show_in_browser(const std::string& url) {
  CoInitializeEx(nullptr,
                 COINIT_APARTMENTTHREADED | COINIT_DISABLE_OLE1DDE);  // some browsers are started through COM
  ShellExecuteA(nullptr, "open", url.c_str(), nullptr, nullptr, SW_SHOWNORMAL);
}

Result<> become_program(const std::string& name, const std::vector<std::string>&) {
  return fail("there is no {} for Windows; ask a member on Linux to run it", name);
}

}  // namespace tidemesh
