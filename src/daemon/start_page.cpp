#include "daemon/start_page.h"

#include "platform/asio.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "client/client.h"
#include "daemon/daemon.h"
#include "daemon/http_server.h"
#include "daemon/state_folder.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxAddressBytes = 256;

void open_page(const std::string& url, const char* words) {
  fmt::print("{}:\n\n  {}\n\n", words, url);
  std::fflush(stdout);
  show_in_browser(url);
}

// People paste the whole message that it came in.
Result<Invitation> find_invitation(std::string_view text) {
  const std::string_view rest = text.substr(std::min(text.rfind("tidemesh1_"), text.size()));
  const auto end =
      std::ranges::find_if_not(rest, [](unsigned char c) { return std::isalnum(c) || c == '_' || c == '-'; });
  return Invitation::parse({rest.begin(), end});
}

class StartPage {
 public:
  explicit StartPage(const NodeOptions& options)
      : flags_(options), known_(StateFolder::known_meetings(options.state)) {}

  Result<> run() {
    const std::string token = fmt::format("{:02x}", fmt::join(fresh_seed(), "")).substr(0, 32);
    auto server = HttpServer::start(io_, std::bind_front(&StartPage::take, this), token);
    if (!server) return tl::unexpected{server.error()};
    server_ = std::move(*server);
    open_page(server_->url(), "Tidemesh is running. Keep this window open, and go on in your browser");
    while (true) {
      while (!chosen_) io_.run_one();
      const Result<> outcome = run_node(*std::exchange(chosen_, std::nullopt));
      if (outcome || !reply_) return outcome;   // the node has run
      reply_(tl::unexpected{outcome.error()});  // the user can choose again
    }
  }

 private:
  // The page posts {} for the titles of the meetings that are known, and then its choice.
  void take(const std::string& body, HttpServer::Reply reply) {
    const Json form = Json::parse(body, nullptr, /*allow_exceptions=*/false);
    if (form == Json::object()) return reply(titles());
    Result<NodeOptions> options = options_for(form);
    if (!options) return reply(tl::unexpected{options.error()});
    options->page = options->waits_for_join = true;
    options->on_page = [this](const std::string& url) { hand_over(url); };
    chosen_ = std::move(*options);
    reply_ = std::move(reply);
  }

  std::string titles() const {
    Json titles = Json::array();
    for (const StateFolder::KnownMeeting& meeting : known_) titles.push_back(meeting.title);
    return titles.dump(-1, ' ', false, Json::error_handler_t::replace);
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
  const std::vector<StateFolder::KnownMeeting> known_;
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
