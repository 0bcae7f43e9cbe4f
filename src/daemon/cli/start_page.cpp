#include "daemon/cli/start_page.h"

#include "platform/asio.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "client/client.h"
#include "daemon/api/http_server.h"
#include "daemon/cli/node_flags.h"
#include "daemon/daemon.h"
#include "daemon/store/state_folder.h"
#include "session/request_json.h"
#include "wire/pasted_invitation.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxAddressBytes = 256;

void open_page(const std::string& url, const char* words) {
  fmt::print("{}:\n\n  {}\n\n", words, url);
  std::fflush(stdout);
  show_in_browser(url);
}

class StartPage {
 public:
  explicit StartPage(const NodeOptions& options) : flags_(options) {}

  Result<> run() {
    const Result<std::string> url = serve();
    if (!url) return tl::unexpected{url.error()};
    open_page(*url, "Tidemesh is running. Keep this window open, and go on in your browser");
    while (true) {
      while (!chosen_) io_.run_one();
      const Result<> outcome = run_node(*std::exchange(chosen_, std::nullopt));
      if (!server_ || (outcome && reply_)) return outcome;  // the node has run, and the user is not back here
      if (reply_) std::exchange(reply_, nullptr)(tl::unexpected{outcome.error()});
    }
  }

 private:
  // A browser that comes while a node still runs waits until that has stopped.
  Result<std::string> serve() {
    if (server_) return server_->url();
    const std::string token = fmt::format("{:02x}", fmt::join(fresh_seed(), "")).substr(0, 32);
    auto server = HttpServer::start(io_, std::bind_front(&StartPage::take, this), token);
    if (!server) return tl::unexpected{server.error()};
    server_ = std::move(*server);
    known_ = StateFolder::known_meetings(flags_.state);
    io_.restart();
    return server_->url();
  }

  // The page posts {} for the meetings that are known, {"usual": true} for the deadline of a new one, and
  // then its choice.
  void take(const std::string& body, HttpServer::Reply reply) {
    const Result<Json> form = parse_request(body, HttpServer::kMaxFormBytes, "the form");
    if (form && form->empty()) return reply(list_known());
    if (form && form->contains("usual"))
      return reply(Json(flags_.deadline.value_or(Invitation{}.deadline) / 1ms).dump());
    Result<NodeOptions> options = form.and_then([this](const Json& fields) { return options_for(fields); });
    if (!options) return reply(tl::unexpected{options.error()});
    options->page = options->waits_for_join = true;
    options->on_page = [this](const std::string& url) { hand_over(url); };
    options->reopen_start_page = [this] { return serve(); };
    chosen_ = std::move(*options);
    reply_ = std::move(reply);
  }

  std::string list_known() const {
    Json list = Json::array();
    for (const StateFolder::KnownMeeting& meeting : known_) {
      const std::chrono::duration<double> ago = std::filesystem::file_time_type::clock::now() - meeting.used;
      list.push_back({{"title", meeting.title}, {"hosted", meeting.hosted}, {"seconds_ago", ago.count()}});
    }
    return list.dump(-1, ' ', false, Json::error_handler_t::replace);
  }

  Result<NodeOptions> options_for(const Json& form) const {
    const auto field = [&](const char* name) { return form.contains(name) ? form[name] : Json{}; };
    NodeOptions options = flags_;
    if (const Json link = field("join"); link.is_string()) {
      const Result<Invitation> invitation = find_invitation(link.get<std::string>());
      if (!invitation) return tl::unexpected{invitation.error()};
      options.invitation = *invitation;
    } else if (const Json place = field("rejoin"); place.is_number_unsigned() && place < known_.size()) {
      const StateFolder::KnownMeeting& meeting = known_[place.get<size_t>()];
      options.invitation = meeting.invitation;
      options.hosts = meeting.hosted;
      // These two are for a new meeting. One that was chosen from the list keeps its own.
      options.deadline.reset();
      options.proves_deadline = false;
    } else if (const Json title = field("host"); title.is_string()) {
      options.title = printable(as_typed(title.get<std::string>()));
      if (options.title.size() > api::kMaxNameBytes) return fail("that title is too long; shorten it");
      if (const Json ms = field("deadline_ms"); !ms.is_null()) {
        if (!ms.is_number_unsigned() || ms < kDeadlinesMs.first || ms > kDeadlinesMs.second)
          return fail("a deadline is from {} to {} ms", kDeadlinesMs.first, kDeadlinesMs.second);
        options.deadline = ms.get<int>() * 1ms;
      }
      options.hosts = options.new_meeting = true;
    } else {
      return fail("choose a meeting");
    }
    return options;
  }

  void hand_over(const std::string& url) {
    std::exchange(reply_, nullptr)(url);
    io_.poll();
    server_.reset();
    Folder::look_at(flags_.state).replace(StateFolder::kPageAddressFile, url, "");
  }

  const NodeOptions& flags_;
  std::vector<StateFolder::KnownMeeting> known_;
  asio::io_context io_{1};
  std::unique_ptr<HttpServer> server_;
  std::optional<NodeOptions> chosen_;
  HttpServer::Reply reply_;  // to that choice
};

}  // namespace

Result<> run_from_start_page(const NodeOptions& options) {
  if (!Client::connect(options.socket)) return StartPage{options}.run();
  const std::optional<std::string> url = Folder::look_at(options.state)
                                             .read(StateFolder::kPageAddressFile, kMaxAddressBytes)
                                             .value_or(std::nullopt);
  if (!url || !url->starts_with("http://127.0.0.1:"))
    return fail(
        "a node is running already; open the address that it printed, or stop it with `tidemesh leave`");
  open_page(*url, "Tidemesh is running already. Its page is");
  return {};
}

}  // namespace tidemesh
