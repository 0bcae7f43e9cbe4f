#include "platform/process.h"

#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdlib>

#include "platform/descriptor.h"

namespace tidemesh {
namespace {

std::filesystem::path xdg_folder(const char* variable, const char* usual) {
  if (const char* chosen = std::getenv(variable); chosen && *chosen) return chosen;
  const char* home = std::getenv("HOME");
  return std::filesystem::path{home ? home : "."} / usual;
}

}  // namespace

const char* const kUsualStateFolder = "~/.local/state/tidemesh";
const char* const kUsualConfigFile = "~/.config/tidemesh/config.toml";
const bool kStartsByDoubleClick = false;

void prepare_process() {
  for (const int signal : {SIGPIPE, SIGXFSZ}) std::signal(signal, SIG_IGN);
  // The next socket would take the number of a stream that is closed, and be sent all that is printed.
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", O_RDONLY);
  }
}

std::filesystem::path default_state_folder() {
  return xdg_folder("XDG_STATE_HOME", ".local/state") / "tidemesh";
}

std::filesystem::path default_config_file() {
  return xdg_folder("XDG_CONFIG_HOME", ".config") / "tidemesh/config.toml";
}

std::string user_name() {
  if (const char* user = std::getenv("USER")) return user;
  const passwd* account = getpwuid(getuid());
  return account ? account->pw_name : "";
}

bool input_is_a_file() {
  struct stat input {};
  return fstat(STDIN_FILENO, &input) == 0 && S_ISREG(input.st_mode);
}

bool output_is_a_terminal() { return isatty(STDOUT_FILENO); }

bool output_was_closed() { return errno == EPIPE; }

bool sync_output() {
  struct stat output {};
  if (fstat(STDOUT_FILENO, &output) != 0 || !S_ISREG(output.st_mode)) return true;
  if (fsync(STDOUT_FILENO) != 0 && errno != EINVAL) return false;
  // The shell has only just made its name. The folder may be one that this user cannot read.
  std::error_code unknown;
  const std::filesystem::path file = std::filesystem::read_symlink("/proc/self/fd/1", unknown);
  if (const Fd folder{open(file.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)})
    fsync(folder.get());
  return true;
}

bool close_output() { return std::freopen("/dev/null", "w", stdout); }

void show_in_browser(const std::string&) {}

void let_last_words_be_read() {}

Result<> become_program(const std::string& name, const std::vector<std::string>& arguments) {
  std::error_code unknown;
  const std::filesystem::path program =
      std::filesystem::read_symlink("/proc/self/exe", unknown).replace_filename(name);
  std::vector<const char*> words{program.c_str()};
  for (const std::string& argument : arguments) words.push_back(argument.c_str());
  words.push_back(nullptr);
  execv(program.c_str(), const_cast<char**>(words.data()));
  return fail("cannot run {} ({}); install it beside tidemesh", program.native(), errno_text());
}

}  // namespace tidemesh
