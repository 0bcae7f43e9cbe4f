#pragma once

#include "platform/asio.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <memory>
#include <optional>

namespace tidemesh {

// A thread for work that would hold up the node's loop. It starts with the first job.
class Worker {
 public:
  explicit Worker(asio::io_context& io) : io_(io) {}

  // `then` runs in the loop after `work`, unless the worker has gone by then.
  void run(std::function<void()> work, std::function<void()> then) {
    if (!thread_) thread_.emplace(1);
    asio::post(*thread_,
               [&io = io_, life = std::weak_ptr{life_}, work = std::move(work), then = std::move(then)] {
                 work();
                 asio::post(io, [life, then] {
                   if (!life.expired()) then();
                 });
               });
  }

 private:
  asio::io_context& io_;
  std::shared_ptr<bool> life_ = std::make_shared<bool>();
  std::optional<asio::thread_pool> thread_;
};

}  // namespace tidemesh
