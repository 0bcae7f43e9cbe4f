#pragma once

#include "platform/child.h"

namespace tidemesh {

// Runs the recorder for the page's Record button. It records to a new file among its user's videos.
class PageRecorder {
 public:
  explicit PageRecorder(std::filesystem::path api_socket) : api_socket_(std::move(api_socket)) {}

  // The page posts {"record": "start"}, "stop" or "look", and is told in JSON how things stand. Nothing if
  // the form is about something else.
  std::optional<Result<std::string>> answer(std::string_view form);

 private:
  Result<> start();
  void follow();

  std::filesystem::path api_socket_;
  std::unique_ptr<Child> child_;
  std::filesystem::path file_;
  std::string complaint_;  // the latest
  bool has_failed_ = false;
};

}  // namespace tidemesh
