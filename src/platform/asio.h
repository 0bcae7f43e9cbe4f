#pragma once

// Boost 1.74 uses std::exchange without including it.
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace tidemesh {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;

}  // namespace tidemesh
