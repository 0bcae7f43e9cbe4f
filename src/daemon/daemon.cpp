#include "daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "client/messages.h"
#include "daemon/api/api_server.h"
#include "daemon/api/http_server.h"
#include "daemon/api/page_files.h"
#include "daemon/api/page_recorder.h"
#include "daemon/cli/web_flags.h"
#include "daemon/cli/wording.h"
#include "daemon/door_finder.h"
#include "daemon/interfaces.h"
#include "daemon/meeting_choice.h"
#include "daemon/node_loop.h"
#include "daemon/port_mapping.h"
#include "daemon/store/file_keeper.h"
#include "daemon/store/meeting_keeper.h"
#include "daemon/store/saved_calls.h"
#include "https/door_check.h"
#include "mesh/mesh.h"
#include "overview/overseer.h"
#include "platform/clock.h"
#include "platform/heap.h"
#include "platform/output.h"
#include "platform/overflow_watch.h"
#include "platform/process.h"
#include "platform/stop_requests.h"

namespace tidemesh {
namespace {

constexpr Duration kChoreGap = 1s;
constexpr Duration kKnockPatience = 10s;
constexpr Duration kDoorKeepersGap = 30s;
constexpr Duration kDiskPatience = 3s;  // so that two quick Ctrl-Cs lose nothing on a disk that works

// Everything around a running node: its clients, its addresses, its state folder and its user's terminal.
class Daemon {
 public:
  Daemon(const NodeOptions& options, StateFolder folder, UdpSocket socket, ChosenMeeting meeting)
      : options_(options),
        invitation_(meeting.invitation),
        is_new_(meeting.is_new),
        folder_(std::move(folder)),
        bound_(socket.bound()),
        addresses_(own_addresses()),
        loop_(io_, std::move(socket),
              {.identity = folder_.identity(),
               .entropy = fresh_seed(),
               .invitation = invitation_,
               .name = options.name.value_or(folder_.load_name().value_or(user_name()))
                           .substr(0, api::kMaxNameBytes),
               .cap = options.cap ? options.cap : folder_.load_cap(),
               .remembered_uplink = folder_.load_lines().uplink(name_network(addresses_)),
               .local_addresses = addresses_,
               .tuning = {.flows = options.flows},
               .meeting = std::move(meeting.config),
               .most_guests = options.most_guests,
               .hosts = options.hosts,
               .earlier_nat = folder_.load_nat(),
               .run_proof = earn_run(invitation_.secret, Identity{folder_.identity()}.id(),
                                     SecretSource{fresh_seed()}.next_u64()),
               .place = options.place,
               .stored_files = work_in_folder(files_path(), {})},
              options.batch) {
    loop_.node().files().offer(effect_file);
  }

  Result<> run() {
    std::error_code ignored;
    const bool no_room =
        options_.socket.parent_path() == options_.state && !std::filesystem::exists(options_.state, ignored);
    if (Result<> listening = api_.listen(options_.socket, no_room); !listening) return listening;
    if (Result<> opened = open_web_door_or_tunnel(); !opened) return opened;
    if (Result<> serving = serve_page(); !serving) return serving;
    // Last of all that can fail, so that a node which does not start leaves the stored meeting alone.
    keeper_.emplace(folder_, loop_.node(), invitation_,
                    [this] { asio::post(io_, [this] { loop_.turn_soon(); }); });
    loop_.hub().save_with(*keeper_);
    loop_.hub().read_minutes_at(options_.socket);
    if (!options_.waits_for_join && !options_.is_relay) {
      loop_.hub().presence().expect_commands();
      loop_.node().meeting().stay_until_leave();
    }
    calls_.emplace(options_.state, invitation_.secret, loop_.node().overseer().timeline());
    spdlog::info("listening on UDP {}", bound_.to_string());
    if (const std::optional<Rate> cap = loop_.hub().status().cap; cap && !options_.cap)
      spdlog::info("keeping the cap of {:.0f} kbit/s that was set on the page", cap->kbps());
    if (page_ && options_.on_page) options_.on_page(page_->url());
    if (options_.hosts && !is_new_)
      show(
          "Going back to the meeting (`--new` starts another). Its link follows once this node has caught "
          "up.\n");
    map_port();
    knows_addresses_ = !mapper_;
    invite();
    do_chores();
    loop_.run([this](Instant now) {
      if (keeper_->tend(now)) {
        // For the keepers' next block and the answers, which waited for the disk.
        loop_.node().meeting().handle_timeout(now);
        loop_.turn_soon();
      }
      loop_.turn_by(keeper_->next_write());
      if (file_keeper_.tend(now)) loop_.turn_soon();
      find_doors(now);
      learn_door_keepers(now);
      invite();
      give_way_to_twin();
    });
    const Result<> left = finish();
    loop_.hub().report_leaving(left);
    if (gave_way_) return fail("{}{}", kHasTwin, left ? "" : ". It " + left.error().message);
    if (left) spdlog::info("left the meeting");
    if (left || loop_.hub().was_asked_to_leave()) return left;
    // Ctrl-C asks only that the node stops, and it has.
    spdlog::error("{}", left.error().message);
    return {};
  }

 private:
  std::filesystem::path files_path() const {
    return StateFolder::history_path(options_.state, invitation_).replace_extension(".files");
  }

  Result<> finish() {
    if (!door_check_.removed().empty()) do_chores();  // or a door removed just now would stay in the folder
    finishing_since_ = host_now();
    const Result<> saved = keeper_->finish(host_now(), [this] { wait_for_disk(); });
    for (file_keeper_.tend(host_now()); file_keeper_.is_busy(); file_keeper_.tend(host_now()))
      wait_for_disk();
    const Result<> held = loop_.node().check_handed_over();
    if (!saved) {
      return fail("left the meeting, but {}, so what is new on this node is lost{}", saved.error().message,
                  held ? "" : ", and " + held.error().message);
    }
    if (held) return {};
    return fail("left the meeting, but {}; they are saved here, so run `tidemesh join` to pass them on",
                held.error().message);
  }

  // Clients still hear that the node is alive, and its user can still stop it.
  void wait_for_disk() {
    io_.restart();
    io_.run_one_for(100ms);
    loop_.hub().flush();
    if (host_now() < *finishing_since_ + kDiskPatience) return;
    if (stops_ + loop_.hub().was_asked_to_leave() >= 2) {
      spdlog::error("stopped before the disk had answered, so what is new on this node may be lost");
      let_last_words_be_read();
      std::_Exit(1);  // anything else would wait for the write
    }
    if (!std::exchange(told_of_disk_, true))
      spdlog::info("waiting for the disk; another Ctrl-C stops at once");
  }

  Result<> serve_page() {
    if (!options_.page) return {};
    // The page posts {} to learn whether it can go back to the start page, and anything else to go.
    const HttpServer::Form form = [this](const std::string& body, const HttpServer::Reply& reply) {
      if (const std::optional<Result<std::string>> state = recorder_.answer(body)) return reply(*state);
      if (!options_.reopen_start_page) return reply(fail("this node was not started from the start page"));
      if (body == "{}") return reply("");
      const Result<std::string> url = options_.reopen_start_page();
      reply(url);
      if (url) loop_.leave();
    };
    const std::string token = folder_.page_token();
    const Key key = derive_key(folder_.identity(), "tidemesh 1 page key " + token);
    return HttpServer::start(io_, loop_.hub(), options_.page_port, token,
                             fmt::format("{:02x}", fmt::join(key, "")), form)
        .map([this](auto server) {
          page_ = std::move(server);
          show(fmt::format("Open the meeting in Chrome, Edge or Firefox on this computer:\n\n  {}\n\n",
                           page_->url()));
        });
  }

  Result<> open_web_door_or_tunnel() {
    const auto& [chain, key] = options_.certificate;
    if (options_.https.has_value() == chain.empty())
      return fail("give both --https and --certificate, or neither");
    loop_.hub().choose_web_doors_with({std::bind_front(&Daemon::check_doors, this),
                                       std::bind_front(&https::DoorCheck::doors, &door_check_)});
    if (options_.https)
      return loop_.open_web_door(*options_.https, {chain, key.empty() ? chain : key}, options_.most_guests);
    if (invitation_.web_doors.empty()) return {};
    loop_.keep_tunnel_ready(
        {invitation_.secret, invitation_.web_doors, proxy_of(options_), folder_.identity(), fresh_seed()},
        std::bind_front(&DoorFinder::set_told, &door_finder_));
    return {};
  }

  std::vector<Address> own_addresses() const {
    std::vector<Address> addresses = options_.advertise.empty() ? addresses_of(bound_) : options_.advertise;
    // A router that is itself behind a NAT maps the port to an address that is no use.
    if (mapping_ && scope_of(mapping_->outside) == Scope::internet)
      addresses.insert(addresses.begin(), mapping_->outside);
    return addresses;
  }

  void refresh_addresses() {
    std::vector<Address> addresses = own_addresses();
    // Or the mesh would take a return to one of these for a second view of the node, and not for a move.
    if (is_seen_in_tunnel_)
      std::erase_if(addresses, [](const Address& own) { return scope_of(own) == Scope::internet; });
    if (addresses == addresses_) return;
    addresses_ = addresses;
    loop_.node().set_local_addresses(host_now(), std::move(addresses));
    loop_.turn_soon();
  }

  // At the start, and whenever the machine comes onto a network.
  void map_port() {
    if (!options_.port_mapping || !options_.advertise.empty()) return;
    std::vector<Address> on_lan = addresses_of(bound_);
    std::erase_if(on_lan, [](const Address& address) { return !could_use_mapping({address}); });
    if (std::exchange(on_lan_, on_lan) == on_lan || on_lan.empty()) return;
    if (mapper_) return mapper_->ask_again();
    mapper_.emplace(bound_.port, [this](std::optional<PortMapping> mapping) {
      asio::post(io_, [this, mapping] {
        if (mapping && !mapping_)
          spdlog::info("the router forwards {} to this node ({})", mapping->outside.to_string(),
                       mapping->protocol);
        mapping_ = mapping;
        refresh_addresses();
        knows_addresses_ = true;
        invite();
      });
    });
  }

  // Once, as soon as the founder's addresses are known, and whether its link has been replaced.
  void invite() {
    if (!options_.hosts || invited_ || !knows_addresses_ || !loop_.hub().check_caught_up()) return;
    if (!is_new_ && !loop_.hub().check_web_doors()) return;
    invited_ = true;
    const Result<std::string> link = loop_.hub().invitation();
    link_shown_ = link.has_value();
    const std::string opening =
        is_new_ ? "The meeting has started. Others join it with"
                : fmt::format(
                      "Back in the meeting. Its link still holds{}; "
                      "here it is with today's addresses",
                      loop_.hub().status().links > 0 ? "" : ", as far as this node knows");
    show(link ? fmt::format("{}:\n\n  tidemesh join {}\n\nAnyone who has that line can join, so pass it on "
                            "privately.\n",
                            opening, link_for(*link))
              : fmt::format("Back in the meeting, but {}.\n", link.error().message));
    show(invitation_.web_doors.empty()
             ? "Those with only a browser can use it too: see `tidemesh guest-page`.\n"
             : "Those with only a browser just open the link in it.\n");
    if (invitation_.names.empty())
      show("For a link that outlasts this machine's address, add --door NAME:PORT with a DNS name.\n");
    if (invitation_.web_doors.empty() || options_.https) show(describe_addresses(addresses_, bound_.port));
  }

  void give_way_to_twin() {
    if (!loop_.node().mesh().gives_way_to_twin() || std::exchange(gave_way_, true)) return;
    spdlog::error("{}", kHasTwin);
    if (stops_ == 0 && !loop_.hub().was_asked_to_leave()) loop_.leave();
  }

  https::DoorCheck::Trust trust_in(const PeerId& member) {
    using Trust = https::DoorCheck::Trust;
    const meeting::Standing standing = loop_.node().meeting().standing(member);
    if (standing == meeting::Standing::removed) return Trust::removed;
    return standing == meeting::Standing::admitted ? Trust::admitted : Trust::kept_out;
  }

  // A new link does not rest on an answer from before it.
  bool check_doors(Instant now) {
    if (std::exchange(checked_ticket_, loop_.node().meeting().ticket()) != checked_ticket_)
      door_check_.begin_afresh();
    return door_check_.poll(now);
  }

  // Ahead of any removal, after which a door may no longer say whose it is.
  void learn_door_keepers(Instant now) {
    if (now < learn_keepers_at_ || alone_) return;
    const bool chairs = loop_.node().meeting().log().is_chair(loop_.node().id());
    if (!chairs || !door_check_.has_more_to_learn() || door_check_.poll(now))
      learn_keepers_at_ = now + kDoorKeepersGap;
  }

  void find_doors(Instant now) {
    if (const std::optional<std::vector<Address>> doors = door_finder_.poll(now, alone_)) {
      loop_.node().set_named_doors(now, *doors);
      loop_.turn_soon();
    }
  }

  void show(const std::string& text) const {
    if (options_.quiet) return;
    std::fputs(text.c_str(), stdout);
    if (const Result<> shown = flush_output(); !shown) spdlog::warn("{}", shown.error().message);
  }

  void do_chores() {
    if (finishing_since_) return;
    const Status status = loop_.hub().status();
    map_port();
    is_seen_in_tunnel_ = status.seen_at && loop_.is_tunnels_end(*status.seen_at);
    refresh_addresses();
    std::vector<Address> own = addresses_;
    if (status.seen_at) own.push_back(*status.seen_at);
    if (WebDoor* door = loop_.web_door()) door->set_addresses(own);
    keeper_->look_around(host_now(), status, own, door_check_.removed());
    if (const bool has_had_join = loop_.hub().presence().has_had_join(); has_had_join || options_.name)
      keeper_->keep_uses_lobby(has_had_join);
    calls_->tend(host_now());
    loop_.node().meeting().set_date(host_now(), wall_clock());
    alone_ = status.links == 0;
    report_standing();
    report_void_orders();
    report_socket();
    if (link_shown_ && !loop_.node().meeting().has_current_link()) {
      link_shown_ = false;
      spdlog::warn("a chair has replaced the link that was printed above; ask them for the new one");
    }
    report_progress(status);
    loop_.node().set_wall_clock_synchronised(is_wall_clock_synchronised());
    chores_.expires_after(kChoreGap);
    chores_.async_wait([this](ErrorCode) { do_chores(); });
  }

  void report_standing() {
    if (!loop_.node().meeting().check_caught_up(host_now())) return;
    const Result<> admitted = loop_.node().meeting().check_admitted();
    const std::string standing = admitted ? "" : admitted.error().message;
    if (std::exchange(standing_, standing) == standing) return;
    spdlog::log(admitted ? spdlog::level::info : spdlog::level::warn, "{}",
                admitted ? "you have been admitted" : standing);
  }

  void report_void_orders() {
    const std::vector<std::string> told = std::exchange(void_orders_, loop_.node().meeting().void_orders());
    for (const std::string& subject : void_orders_) {
      if (!contains(told, subject))
        spdlog::warn("an order on {} is void, as its chair had been dismissed; a chair can give it again",
                     subject);
    }
  }

  void report_socket() {
    const UdpSocket& socket = loop_.socket();
    if (const std::optional<std::string> loss = overflows_.poll(host_now(), socket.fd()))
      spdlog::warn("{}", *loss);
    if (loop_.unsent() <= 2 * unsent_told_) return;
    unsent_told_ = loop_.unsent();
    spdlog::warn(
        "{} datagrams have not been sent, since every send buffer was full; a network card or cable may be "
        "down",
        unsent_told_);
  }

  void report_progress(const Status& status) {
    const bool was_joined = std::exchange(joined_, status.joined);
    if (joined_ && !was_joined && status.members > 1)
      spdlog::info("in the meeting, with {} members", status.members);
    if (const std::string excess = describe_excess(status); !excess.empty() && !std::exchange(is_vast_, true))
      spdlog::warn("{}", excess);
    const std::string versions = describe_other_versions(status);
    if (std::exchange(versions_, versions) != versions) spdlog::warn("{}", versions);
    if (joined_ || !versions.empty()) {
      complain_at_ = host_now() + kKnockPatience;
    } else if (host_now() >= complain_at_) {
      complain_at_ = kNever;
      spdlog::warn(
          "no member answers; still trying. Check that UDP gets out (`tidemesh netcheck`), or ask for a "
          "fresh invitation");
    }
  }

  const NodeOptions& options_;
  const Invitation invitation_;
  const bool is_new_;
  asio::io_context io_{1};
  StopRequests stop_requests_{io_, [this] {
                                ++stops_;
                                loop_.node().meeting().note_stop();
                                loop_.leave();
                              }};
  asio::steady_timer chores_{io_};
  StateFolder folder_;
  const Address bound_;
  OverflowWatch overflows_{UdpSocket::kBufferBytes};
  uint64_t unsent_told_ = 0;
  std::optional<PortMapping> mapping_;
  std::vector<Address> addresses_;
  NodeLoop loop_;
  ApiServer api_{io_, loop_.hub()};
  PageRecorder recorder_{options_.socket};
  std::unique_ptr<HttpServer> page_;
  std::optional<MeetingKeeper> keeper_;
  FileKeeper file_keeper_{files_path(), loop_.node().files(),
                          [this] { asio::post(io_, [this] { loop_.turn_soon(); }); }};
  std::optional<CallKeeper> calls_;
  std::vector<Address> on_lan_;  // those for which the router has been asked
  std::optional<PortMapper> mapper_;
  DoorFinder door_finder_{invitation_.names};
  https::DoorCheck door_check_{io_, invitation_, proxy_of(options_),
                               std::bind_front(&Daemon::trust_in, this)};
  std::optional<Seed> checked_ticket_;
  Instant learn_keepers_at_ = kLongAgo;

  std::string standing_;  // why this node is not admitted
  std::vector<std::string> void_orders_;
  bool alone_ = true;
  bool is_seen_in_tunnel_ = false;
  bool knows_addresses_ = false;
  bool invited_ = false;
  bool link_shown_ = false;
  std::string versions_;  // what was last said of other versions
  bool is_vast_ = false;  // and its user has been told
  bool joined_ = false;
  bool gave_way_ = false;
  int stops_ = 0;  // that were asked for by Ctrl-C or the like
  std::optional<Instant> finishing_since_;
  bool told_of_disk_ = false;
  Instant complain_at_ = host_now() + kKnockPatience;
};

}  // namespace

Result<> run_node(const NodeOptions& options) {
  move_heap_to_huge_pages();
  Result<StateFolder> folder = StateFolder::open(options.state);
  if (!folder) return tl::unexpected{folder.error()};
  Result<ChosenMeeting> meeting = choose_meeting(options, *folder);
  if (!meeting) return tl::unexpected{meeting.error()};
  const bool goes_back_by_name = !options.hosts && !options.invitation && !folder->uses_lobby() &&
                                 folder->load_name().value_or(user_name()) != user_name();
  // With no name given, its person has yet to come through the page's lobby.
  meeting->config.joined =
      !options.waits_for_join && !options.is_relay && (options.name || !options.page || goes_back_by_name);
  meeting->config.is_relay = options.is_relay;
  meeting->config.read_history = folder->open_history(meeting->invitation);
  folder->append_unmoved_history(meeting->invitation, meeting->config.saved);
  std::this_thread::sleep_for(folder->load_cap_debt().wait(api_now()));
  Result<UdpSocket> socket = UdpSocket::open(options.listen);
  if (!socket) return tl::unexpected{socket.error()};
  try {
    return Daemon{options, std::move(*folder), std::move(*socket), std::move(*meeting)}.run();
  } catch (const boost::system::system_error& error) {
    return fail("the system has refused what a node needs: {}", error.code().message());
  }
}

}  // namespace tidemesh
