#pragma once

#include <filesystem>
#include <future>
#include <memory>

#include "base/periodic.h"
#include "base/result.h"

namespace boost::asio::ssl {
class context;
}

namespace tidemesh::https {

// A server's certificate and key. It reads their files again and again, and takes up a renewed pair. Any
// other change, such as one file that is newer than its fellow, leaves the last good pair in use.
class Certificate {
 public:
  struct Files {
    std::filesystem::path chain;
    std::filesystem::path key;
  };
  struct Loaded {
    std::shared_ptr<boost::asio::ssl::context> context;
    std::string chain;
    bool is_current = false;
    double signing_cost = 1;  // against a key of RSA with 2,048 bits, or anything quicker
    bool lacks_chain = false;
  };

  static Result<Certificate> open(Files files, std::string host, Instant now);

  // The files are read on another thread, so a slow disk holds nothing up.
  void tend(Instant now);
  const Loaded& in_use() const { return loaded_; }

 private:
  Certificate(Files files, std::string host, Loaded loaded, Instant now);
  void take(Result<Loaded> read);

  Files files_;
  std::string host_;
  Loaded loaded_;
  Periodic reading_;
  std::future<Result<Loaded>> coming_;
  std::string complaint_;
};

}  // namespace tidemesh::https
