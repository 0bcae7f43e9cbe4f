#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// This process, and the user who started it.
namespace tidemesh {

// First of all. Arguments and output are then UTF-8, and a closed pipe, or a file that may grow no further,
// is an error like any other.
void prepare_process();

// Where a node keeps its state and finds its settings, unless told otherwise.
std::filesystem::path default_state_folder();
std::filesystem::path default_config_file();
// The same, as a person would write them.
extern const char* const kUsualStateFolder;
extern const char* const kUsualConfigFile;

std::string user_name();

bool input_is_a_file();
bool output_is_a_terminal();
// Whether that is why the last write to standard output failed.
bool output_was_closed();
// If standard output is a file, waits until what was flushed to it is on the disk. False if that failed.
bool sync_output();
// Its reader sees the end, and whatever is written later is dropped.
bool close_output();

// Whether people here start a program with no arguments, and expect it to open a window.
extern const bool kStartsByDoubleClick;
// Only where other users cannot read the address from the browser's command line.
void show_in_browser(const std::string& url);
// Before exiting with an error: keeps open a window that would close with the process.
void let_last_words_be_read();

// Runs, in place of this one, a program that is installed beside it. Returns only if it cannot.
Result<> become_program(const std::string& name, const std::vector<std::string>& arguments);

}  // namespace tidemesh
