#include "meeting/history/history.h"

#include "base/overloaded.h"
#include "meeting/saved.h"

namespace tidemesh::meeting {
namespace {

// A message that its push has missed is found by one of the next few comparisons.
constexpr Duration kGapsFillWithin = 5s;
constexpr size_t kComparedAtOnce = 4;  // as many as a fetcher asks

const Entry* entry_in(const Message& message) {
  if (const auto* pushed = std::get_if<Pushed>(&message)) return &pushed->entry;
  const auto* fetched = std::get_if<Fetched>(&message);
  return fetched ? &fetched->entry : nullptr;
}

// The section, if any, that the first question of a walk, or its answer, shows to be the same at both ends.
std::optional<Section> shown_the_same(const Archive& archive, const Message& message) {
  if (const auto* ask = std::get_if<AskPart>(&message)) {
    const Section section = ask->part.section;
    if (ask->snapshot == 0 && ask->hash == archive.hash(section)) return section;
  } else if (const auto* holds = std::get_if<PartHolds>(&message)) {
    const Section section = holds->part.section;
    if (holds->part == Part{section} && holds->ids.empty() && holds->slices.empty() &&
        holds->progress.entries == archive.size(section))
      return section;
  }
  return std::nullopt;
}

}  // namespace

History::History(const Log& log, Mesh& mesh, Outbox& outbox, Counters& counters, const Config& config,
                 bool founder, Hooks hooks, Instant now)
    : log_(log),
      mesh_(mesh),
      hooks_(std::move(hooks)),
      archive_(log.key()),
      quotas_(hooks_.account_of),
      exchange_(holdings_, readers_, log, mesh, outbox, counters, founder,
                {hooks_.trusts, [this](const Entry& entry) { return take(entry); },
                 [this](const Stub& stub) { return take_stub(stub); }}),
      keeping_(log, holdings_, readers_, mesh, outbox, exchange_, config,
               {hooks_.trusts, hooks_.compare_orders_with, hooks_.may_close,
                [this](Instant, const Entry& entry) {
                  if (!archive_.contains(entry.id)) add(entry);
                }}),
      custody_(log, archive_, mesh, outbox, [this](EntryId id) { return is_safe_here(id); }),
      handover_(archive_, mesh, outbox, exchange_),
      notes_(mesh.self().id, mesh.self().run),
      has_own_file_(config.read_history),
      now_(now) {
  const auto restore = [this](const Entry& entry, size_t bytes) { show(entry, bytes, true); };
  if (config.read_history)
    archive_.load([&](Extent part) { return config.read_history(part.offset, part.length); }, restore);
  for_each_record(config.saved, log.key(), [&](const Record& record, size_t, size_t) {
    if (const auto* sent = std::get_if<WasSent>(&record)) sent_earlier_.insert(sent->id);
    if (const auto* note = std::get_if<StillIn>(&record)) notes_.restore(*note);
    if (const auto* stub = std::get_if<Stub>(&record)) archive_.restore(*stub);
    // 0.1.0 and 0.2.0 kept their history in the log.
    const Entry* entry = std::get_if<Entry>(&record);
    if (entry && is_history(entry->section()) && !archive_.has_body(entry->id))
      restore(*entry, archive_.add(*entry));
  });
  for (const Section section : kHistorySections) {
    for (const auto& [position, stub] : archive_.stubs().in(section)) readers_.add(stub);
  }
  was_stored_ = archive_.arrivals() > 0;
  soundness_.restore(config.saved, log.key(), config.is_history_short, founder, config.home);
  if (has_own_file_) return;
  std::ignore = archive_.take_unsaved(false);
  archive_.confirm_saved_with_log();
}

void History::show(const Entry& entry, size_t bytes, bool is_stored) {
  quotas_.add(entry, bytes);
  transcript_.add(entry);
  attendance_.add(entry);
  ballots_.add(entry);
  captions_.add(entry);
  readers_.add(entry);
  holdings_.add(entry, is_stored);
  keeping_.recruiter().add(entry);
  // A majority has every block on its disks.
  if (!entry.as<Decided>()) handover_.note(entry);
}

// What the disk has lost has been shown once, and only the chat's readers need to hear that it is back.
void History::add(const Entry& entry) {
  if (!archive_.has_lost(entry.id)) return show(entry, archive_.add(entry), false);
  archive_.add(entry);
  transcript_.add(entry);
}

// What the disk has lost has been shown, so only its body will do.
bool History::take_stub(const Stub& stub) {
  const bool fits = archive_.stubs().size() < Stubs::kMost || holdings_.is_saved(stub.id);
  if (archive_.has_lost(stub.id) || !fits) return false;
  archive_.add(stub);
  readers_.add(stub);
  return true;
}

uint64_t History::quota_for(const Entry& entry) const {
  if (entry.as<Decided>() && holdings_.chain().has_named(entry.author)) return Quotas::kKeepersBytes;
  const Entry* order = entry.as<Caption>() ? log_.orders().find(entry.as<Caption>()->order) : nullptr;
  const bool is_named = order && order->as<Captioner>() && order->as<Captioner>()->who == entry.author;
  return is_named ? Quotas::kCaptionersBytes : Quotas::kBytes;
}

bool History::take(const Entry& entry) {
  const bool fits = quotas_.takes(entry.author, entry.section(), quota_for(entry)) ||
                    holdings_.is_saved(entry.id) || keeping_.is_offered(entry.id);
  if (archive_.is_choked() || !fits) return false;
  if (entry.as<GuestVisits>() && !attendance_.has_gap_of(entry.author))
    batch_gaps_since_[entry.author] = now_;
  add(entry);
  notes_.check(entry, attendance_);
  return true;
}

void History::publish(Instant now, const Entry& entry) {
  now_ = now;
  if (archive_.has_body(entry.id) || !entry.is_in_range()) return;
  add(entry);
  last_written_ = entry.id;
  if (stub_of(entry)) keeping_.see_through(now, entry.id);
  if (entry.author == mesh_.self().id && (entry.as<Post>() || entry.as<Caption>())) {
    own_dates_.note(now, entry);
    has_spoken_ = true;
  }
  keeping_.pass_to_keepers(now, entry, std::nullopt);
  exchange_.publish(now, entry);
}

// Once it has begun to hand over, what it takes may stay with it.
bool History::is_safe_here(EntryId id) const {
  if (log_.is_saved(Section::orders, id)) return true;
  return !handover_.has_begun() && archive_.is_saved(id);
}

Result<> History::check_room(const PeerId& author) const {
  if (handover_.has_begun()) return fail("this node is leaving the meeting");
  if (archive_.is_choked()) return fail("this node's disk takes no more messages; free some space");
  if (quotas_.has_room(author, Section::chat)) return {};
  const bool is_own = hooks_.account_of(author).of == Quotas::Account::Of::itself;
  return fail("the chat takes {} MB from {}, and that is used up; {}", Quotas::kBytes >> 20,
              is_own ? "each member" : "all whom one member has let in",
              is_own ? "begin a new meeting" : "ask a chair to admit you");
}

Result<EntryId> History::say(HistoryMoment at, const std::string& text, const std::optional<FileId>& file,
                             std::vector<Enclosure> parts) {
  if (file && !is_file_name(text))
    return fail("a file's name must be one line of plain text, of up to {} bytes", kMaxFileNameBytes);
  if (text.find_first_not_of(" \n") == text.npos) return fail("the message is empty");
  if (text.size() > kMaxChatBytes)
    return fail("a message may have {} bytes, not {}", kMaxChatBytes, text.size());
  if (!is_plain_text(text, true)) return fail("a message must be plain text, with no control characters");
  const Member& self = mesh_.self();
  if (const Result<> room = check_room(self.id); !room) return tl::unexpected{room.error()};
  if (!saying_.take(at.now)) return fail("you are sending too fast; wait a moment");
  if (parts.empty()) parts.emplace_back();
  EntryId first = 0;
  for (Enclosure& enclosed : parts) {
    Post post{self.run, said_++, first, self.name, enclosed.part ? "" : text, {file}};
    if (first == 0) transcript_.name_those_seen(post);
    if (enclosed.part) post.also = {};  // there is no room
    post.enclosed = std::move(enclosed);
    const Entry message = Entry::sign(mesh_.identity(), log_.key(), at.date, std::move(post));
    if (first == 0) first = message.id;
    publish(at.now, message);
  }
  return first;
}

Result<> History::submit(Instant now, const Entry& message) {
  const Result<> room = archive_.has_body(message.id) ? Result<>{} : check_room(message.author);
  if (!room) return room;
  publish(now, message);
  return {};
}

Result<> History::submit_caption(Instant now, const Entry& line) {
  if (handover_.has_begun()) return fail("this node is leaving the meeting");
  if (archive_.is_choked()) return fail("this node's disk takes no more messages; free some space");
  if (!quotas_.has_room(line.author, Section::captions, quota_for(line)))
    return fail("a captioner may write {} MB, and that is used up; ask a chair to name another",
                quota_for(line) >> 20);
  publish(now, line);
  last_captions_[line.author] = line.id;
  return {};
}

EntryId History::write(HistoryMoment at, Body body) {
  const Entry entry = Entry::sign(mesh_.identity(), log_.key(), at.date, std::move(body));
  publish(at.now, entry);
  if (entry.as<TallyPage>()) custody_.add(at.now, entry.id, entry.author);
  return entry.id;
}

// The first block is written once, from a folder that would show any earlier one. After an upgrade it waits
// for a member, who may have more of the last call.
void History::tend_keepers(HistoryMoment at, bool is_in, const Seed* organiser_key) {
  holdings_.follow_log();
  const auto has_heard_others = [&] {
    if (!mesh_.linked().empty()) return fetcher(Section::visits).has_caught_up();
    return !attendance_.has_had_other_nodes(mesh_.self().id,
                                            [&](const PeerId& id) { return !log_.is_removed(id); });
  };
  if (is_in && organiser_key != nullptr && log_.organiser() && holdings_.chain().length() == 0 &&
      keeping_.has_never_accepted() && soundness_.is_original() && has_heard_others())
    keeping_.write_root(at, Identity{*organiser_key}, was_stored_ ? kEraOfUpgrade : kEraOfFounding);
  if (is_in) soundness_.note_run(mesh_.self().run);
  const Instant proved_as_of = keeping_.inquiry().proved_as_of();
  if (proved_as_of == kLongAgo && (is_copy() || has_loss()) && keeping_.quorum().state == Quorum::State::here)
    keeping_.inquiry().want(kLongAgo + 1ms, at.now);
  keeping_.tick(at, is_in);
}

std::optional<size_t> History::copies(EntryId id) const {
  if (sent_earlier_.contains(id)) return Custody::kCopies;
  // A damaged folder may have lost the close that leaves it out.
  if (has_loss() && ballots_.has_batch(id)) return std::nullopt;
  const std::optional<size_t> copies = holdings_.copies(id, mesh_.self().id);
  return copies ? std::optional{std::min(*copies, Custody::kCopies)} : std::nullopt;
}

// The authors of messages are shown how far those have come.
void History::follow_chain() {
  const keepers::Chain& chain = holdings_.chain();
  const auto [forks, length] = std::exchange(followed_, {chain.forks(), chain.length()});
  if (followed_ == std::pair{forks, length}) return;
  std::set<PeerId> authors{mesh_.self().id};
  for (const GuestMember& guest : mesh_.guests()) {
    if (guest.host == mesh_.self().run) authors.insert(guest.id);
  }
  for (const PeerId& author : forks != chain.forks() ? authors : std::set<PeerId>{})
    std::ranges::for_each(transcript_.messages_by(author), std::bind_front(&History::note_change, this));
  for (const keepers::Chain::Link* link : chain.line() | std::views::drop(length)) {
    for (const EntryId id : link->block.ids) {
      if (transcript_.contains(id) && authors.contains(transcript_.author_of(id))) note_change(id);
    }
  }
}

void History::leave(Instant now) {
  keeping_.leave(now, last_written_);
  handover_.begin(now);
}

bool History::correct_dates(const Correction& correction) {
  const std::vector<Redated> words = own_dates_.correct(correction);
  for (const Redated& word : words) write(correction.at, word);
  return !words.empty();
}

bool History::handle_receipts(Instant now, Peer from, const Message& message) {
  if (!holds_any<AskReceipts, Receipts, PassedOn>(message)) return false;
  if (mesh_.is_outsider(from)) return true;
  if (const auto* ask = std::get_if<AskReceipts>(&message)) custody_.handle(from, *ask);
  if (const auto* receipts = std::get_if<Receipts>(&message)) custody_.handle(now, from, *receipts);
  if (const auto* passed = std::get_if<PassedOn>(&message)) custody_.handle(now, from, *passed);
  return true;
}

bool History::handle(Instant now, Peer from, Message& message) {
  now_ = now;
  if (handle_receipts(now, from, message)) return true;
  const Entry* entry = entry_in(message);
  if (entry ? !is_history(entry->section())
            : !holds_any<AskPart, PartHolds, Have, Want, Withheld, TakeOver, TookOver, keepers::Request,
                         keepers::Response, AskHead, Head>(message))
    return false;
  if (mesh_.is_outsider(from)) return true;
  if (!hooks_.trusts(from)) {
    hooks_.compare_orders_with(now, from);
    return true;
  }
  if (const std::optional<Section> same = shown_the_same(archive_, message))
    handover_.note_holder(from, *same);
  const keepers::Chain::Link* tip = holdings_.chain().tip();
  std::visit(Overloaded{[&](Pushed& m) {
                          const bool is_new = !archive_.contains(m.entry.id);
                          exchange_.receive(now, from, m.entry, true);
                          if (is_new && archive_.has_body(m.entry.id))
                            keeping_.pass_to_keepers(now, m.entry, from);
                        },
                        [&](Fetched& m) { exchange_.receive(now, from, m.entry, false); },
                        [&](AskPart& m) { exchange_.handle(now, from, m); },
                        [&](PartHolds& m) { exchange_.handle(now, from, m); },
                        [&](Have& m) { exchange_.handle(now, from, m); },
                        [&](Want& m) { exchange_.handle(from, m); },
                        [&](Withheld& m) { exchange_.handle(now, from, m); },
                        [&](keepers::Request& m) { keeping_.handle(now, from, m); },
                        [&](keepers::Response& m) { keeping_.handle(now, from, m); },
                        [&](AskHead& m) { keeping_.inquiry().handle(now, from, m); },
                        [&](Head& m) { keeping_.inquiry().handle(now, from, m); },
                        [&](TakeOver& m) { handover_.handle(now, from, m); },
                        [&](TookOver& m) { handover_.handle(now, from, m); }, [](auto&) {}},
             message);
  if (entry != nullptr && holdings_.chain().tip() != tip) keeping_.inquiry().note_block(from, entry->author);
  return true;
}

void History::handle(const MeshEvent& event) {
  custody_.note(event);
  if (event.kind != MeshEvent::Kind::gone) return;
  keeping_.forget(event.peer);
  exchange_.forget(event.peer);
  handover_.forget(event.peer, event.missed_for > Duration{});
}

void History::tick(HistoryMoment at, uint64_t absences) {
  const Instant now = now_ = at.now;
  if (std::exchange(absences_, absences).value_or(absences) != absences) {
    for (const Section section : kHistorySections) exchange_.fetcher(section).resume();
    handover_.forget_leavers();
  }
  if (!std::ranges::all_of(exchange_.sections(),
                           [&](Section each) { return fetcher(each).has_caught_up(); })) {
    for (const Peer peer :
         mesh_.linked() | std::views::filter(std::not_fn(hooks_.trusts)) | std::views::take(kComparedAtOnce))
      hooks_.compare_orders_with(now, peer);
  }
  exchange_.tick(now, at.date);
  custody_.tick(now);
  review_gaps(now);
}

bool History::is_complete(Section section, uint64_t absences) const {
  return absences_.value_or(absences) == absences && fetcher(section).has_caught_up() &&
         !fetcher(section).is_behind() && !holdings_.is_far_behind(holdings_.chain().length()) &&
         !backfill(section).is_busy();
}

void History::review_gaps(Instant now) {
  std::map<PeerId, Instant> earlier = std::exchange(gaps_since_, {});
  std::vector<PeerId> lasting;
  const bool has_all = is_complete(Section::chat, *absences_);
  for (const PeerId& author : transcript_.authors_with_gaps()) {
    // What is still lacking when it has caught up, nobody has.
    const Instant since = gaps_since_[author] =
        has_all ? earlier.try_emplace(author, now).first->second : kLongAgo;
    if (has_all && now >= since + kGapsFillWithin) lasting.push_back(author);
  }
  changes_ += lasting != lasting_gaps_;
  lasting_gaps_ = std::move(lasting);
}

std::vector<PeerId> History::hosts_with_gaps(Instant now) const {
  return filtered(attendance_.hosts_with_gaps(), [&](const PeerId& host) {
    const Instant* since = find_in(batch_gaps_since_, host);
    const bool is_fresh = since != nullptr && now < *since + kGapsFillWithin;
    return !is_fresh && hooks_.account_of(host).of != Quotas::Account::Of::the_removed;
  });
}

void History::pump(Instant now) {
  handover_.pump(now, hooks_.trusts);
  keeping_.pump(now);
  if (keeping_.inquiry().proved_as_of() != kLongAgo) soundness_.note_proved();
  follow_chain();
  exchange_.pump(now);
  custody_.pump(now);
}

bool History::has_unsaved() const {
  return notes_.has_unsaved() || keeping_.has_unsaved() || soundness_.has_unsaved() ||
         (!has_own_file_ && archive_.has_unsaved());
}

void History::confirm_saved() {
  keeping_.confirm_saved();
  if (!has_own_file_) archive_.confirm_saved_with_log();
}

void History::append_unsaved(Bytes& records, bool everything) {
  if (!has_own_file_) Writer{records}.bytes(everything ? archive_.take_all() : archive_.take_unsaved(false));
  if (everything) {
    for (const EntryId id : sent_earlier_) append_record(records, log_.key(), WasSent{id});
  }
  for (const StillIn& note : notes_.take_unsaved(everything)) append_record(records, log_.key(), note);
  if (const auto run = soundness_.take_unsaved_run(everything)) append_record(records, log_.key(), *run);
  if (const auto pledge = keeping_.take_unsaved(everything)) append_record(records, log_.key(), *pledge);
  if (const auto condition = soundness_.take_unsaved(everything))
    append_record(records, log_.key(), *condition);
}

}  // namespace tidemesh::meeting
