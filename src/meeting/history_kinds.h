#pragma once

#include <algorithm>
#include <optional>

#include "base/extension.h"
#include "base/file_id.h"
#include "meeting/audience_kinds.h"
#include "meeting/fields.h"
#include "meeting/kinds.h"

// The entries that say who was there, and what they said and asked for.
namespace tidemesh::meeting {

// Signed by any member, about itself.

// Holds only for as long as that run is present.
struct Signal {
  // A node that is in for its callers is `knocking` while its user, whom the door keeps out, asks to join.
  // One that is `streaming` is `recording` too.
  enum class Kind : uint8_t {
    hand,
    camera,
    present,
    screen,
    screen_only,
    recording,
    bridged,
    knocking,
    streaming
  };
  static constexpr size_t kKinds = 9;
  Kind kind = Kind::hand;
  RunTag run{};
  bool on = true;
};
// The end of a message that brings a file. It takes no bytes in one that does not.
struct Attachment {
  static constexpr uint8_t kMark = 'f';

  std::optional<FileId> file;

  static void fields(auto& code, auto& m) {
    if (code.marks(kMark, m.file.has_value())) code(m.file);
  }
};
// Other messages that its author had seen, and that might yet move behind the last. With none it takes no
// bytes.
struct AlsoAfter {
  static constexpr uint8_t kMark = 'a';
  static constexpr size_t kMost = 8;

  std::vector<EntryId> messages;

  // The longest message has room for one.
  static size_t room_beside(const std::string& text) {
    return std::min(kMost, 1 + (kMaxChatBytes - text.size()) / sizeof(EntryId));
  }
  static void fields(auto& code, auto& m) {
    if (code.marks(kMark, !m.messages.empty())) code(m.messages);
  }
};
inline bool is_file_name(const std::string& text) {
  return !text.empty() && text.size() <= kMaxFileNameBytes && is_plain_text(text);
}
// A chat message. Its entry's stamp is its date.
struct Post {
  static constexpr uint8_t kKind = 48;
  static constexpr Section kSection = Section::chat;

  RunTag run{};         // of a node, or one loading of a guest's page
  uint64_t number = 0;  // within that run, from 0, so that every gap shows
  EntryId after = 0;    // the last message that its author had seen, if any
  std::string name;
  std::string text;  // or the file's name
  Attachment attached{};
  AlsoAfter also{};
  Enclosure enclosed{};

  uint64_t slot() const { return 0; }
  bool in_range() const {
    return number <= UINT32_MAX && also.messages.size() <= AlsoAfter::kMost && is_label(name) &&
           (!enclosed.part || (text.empty() && enclosed.part->audience <= kLastAudience)) &&
           text.size() <= kMaxChatBytes && (attached.file ? is_file_name(text) : is_plain_text(text, true));
  }
  static void fields(auto& code, auto& m) {
    code(m.run, m.number, Fixed{m.after}, m.name, m.text, m.attached, m.also, m.enclosed);
  }
};

// A node's word on the true dates of its own messages and captions.
struct Redated {
  static constexpr uint8_t kKind = 63;
  static constexpr Section kSection = Section::visits;
  static constexpr size_t kMostRows = 64;

  struct Row {
    EntryId id = 0;
    Date date = 0;

    static void fields(auto& code, auto& m) { code(Fixed{m.id}, m.date); }
  };
  uint64_t revision = 0;  // the highest counts
  std::vector<Row> rows{};

  uint64_t slot() const { return 0; }
  bool in_range() const {
    return std::ranges::all_of(rows, [](const Row& each) { return each.date <= kLatestDate; });
  }
  static void fields(auto& code, auto& m) { code(m.revision, m.rows); }
};

// How a visit has ended, as far as the one who tells of it knows.
enum class End : uint8_t {
  open,
  unheard,  // it was last heard then
  closed,   // a guest's page was closed or reloaded, or turned to another host
  goodbye,
};

// A node's word on one of its own visits. Its dates, like all in the attendance, are the members'.
struct Attended {
  static constexpr uint8_t kKind = 49;
  static constexpr Section kSection = Section::visits;

  RunTag run{};
  uint64_t visit = 0;     // within that run
  uint64_t revision = 0;  // the highest counts
  std::string name;
  Date arrived = 0;
  Date until = 0;
  End end = End::open;
  // It had no company from then on. If others saw it go, it was the one who was away.
  Date alone_since = 0;
  // Others' word that it was last heard by then is of an absence that it came back from.
  Date outlasts = 0;
  bool is_date_disputed =
      false;  // the clocks were evenly split, and it has gone by a chair's against its own
  std::optional<bool> will_seal{};  // earlier versions wrote it, and it means nothing now

  // Its node had taken a person to be there who was not.
  bool is_withdrawn() const { return end == End::goodbye && until == 0; }
  uint64_t slot() const { return 0; }
  bool in_range() const {
    return is_label(name) && end <= End::goodbye &&
           std::max({arrived, until, alone_since, outlasts}) <= kLatestDate;
  }
  static void fields(auto& code, auto& m) {
    code(m.run, m.visit, m.revision, m.name, m.arrived, m.until, m.end, m.alone_since, m.outlasts,
         m.is_date_disputed, m.will_seal);
  }
};

// What the end of a visit with no goodbye is known by. The best is first.
enum class Witness : uint8_t {
  link,     // somebody had heard it shortly before it was missed
  hearsay,  // it was missed then, which can be long after it went
  note,     // on a disk, which may be a copy of any age. It lasted at least so long.
};

// The word of a watcher, or of a node's own next run, for when runs that said no goodbye were last heard.
struct LastHeard {
  static constexpr uint8_t kKind = 50;
  static constexpr Section kSection = Section::visits;
  static constexpr size_t kMostRuns = 20;

  struct Run {
    PeerId who;
    RunTag run{};
    Date until = 0;
    bool shut_out = false;  // by an order, which it may have been slow to learn of

    static void fields(auto& code, auto& m) { code(m.who, m.run, m.until, m.shut_out); }
  };
  std::vector<Run> runs{};
  std::optional<Witness> witness{};
  std::optional<uint64_t> last_batch{};  // in a word on itself: that run's, as far as its disk shows

  uint64_t slot() const { return 0; }
  bool in_range() const {
    return runs.size() <= kMostRuns && witness <= Witness::note &&
           std::ranges::all_of(runs, [](const Run& each) { return each.until <= kLatestDate; });
  }
  static void fields(auto& code, auto& m) { code(m.runs, m.witness, m.last_batch); }
};

// A node's word that it served that key at that date, because it had missed a closing that kept it out.
struct Unadmitted {
  static constexpr uint8_t kKind = 53;
  static constexpr Section kSection = Section::visits;

  PeerId who;
  Date date = 0;

  uint64_t slot() const { return 0; }
  bool in_range() const { return date <= kLatestDate; }
  static void fields(auto& code, auto& m) { code(m.who, m.date); }
};

// On a node's own disk only: its visit was still going on at that date.
struct StillIn {
  static constexpr Date kEvery = 10'000;
  static constexpr Date kCompanyHeardWithin = 5000;
  static constexpr size_t kMostCompany = 16;

  RunTag run{};  // zero once it has ended
  Date date = 0;
  std::vector<RunTag> company{};  // some whom it had heard within kCompanyHeardWithin of then

  bool operator==(const StillIn&) const = default;
  static void fields(auto& code, auto& m) { code(m.run, m.date, m.company); }
};

// A guest's word that it has come to one run of one node.
struct Pass {
  PeerId who;
  RunTag run{};
  RunTag host{};
  Stamp since = 0;  // of a guest's passes, the latest counts
  std::string name;
  Signature signature{};

  Bytes signed_part(const Key& meeting, const PeerId& host_id) const;
  bool in_range() const {
    const auto number = static_cast<uint32_t>(run);
    return is_label(name) && since <= kLatestStamp && number != 0 && number >> 31 == 0;
  }
  void write(Writer& out) const;
  static Pass read(Reader& in);
};
// A host's word on the guests who have come and gone since its last such batch. It is all that the others
// hear of a guest who only watches and listens.
struct GuestVisits {
  static constexpr uint8_t kKind = 51;
  static constexpr Section kSection = Section::visits;
  // With the longest names, so many fit one letter.
  static constexpr size_t kMostCame = 4;
  static constexpr size_t kMostWent = 16;

  // A seat is one visit to one run of the host. It comes again if its guest takes another name.
  struct Came {
    uint64_t seat = 0;
    Pass pass;
    Date date = 0;

    static void fields(auto& code, auto& m) { code(m.seat, m.pass, m.date); }
  };
  struct Went {
    uint64_t seat = 0;
    Date date = 0;
    End end = End::closed;

    static void fields(auto& code, auto& m) { code(m.seat, m.date, m.end); }
  };
  RunTag host{};
  uint64_t number = 0;  // within that run
  uint64_t count = 0;   // of the seats that are taken after this batch
  std::vector<Came> came{};
  std::vector<Went> went{};
  std::optional<Date> outlasts{};  // as in Attended, for a host with no visit of its own

  uint64_t slot() const { return 0; }
  bool in_range() const {
    return outlasts <= kLatestDate &&
           std::ranges::all_of(came,
                               [&](const Came& each) {
                                 return each.pass.in_range() && each.pass.host == host &&
                                        each.date <= kLatestDate;
                               }) &&
           std::ranges::all_of(went, [](const Went& each) {
             return each.date <= kLatestDate && each.end > End::open && each.end <= End::goodbye;
           });
  }
  static void fields(auto& code, auto& m) { code(m.host, m.number, m.count, m.came, m.went, m.outlasts); }
};

// A host's word on a guest whom everybody must know of at once: it sends, signals, waits at the door or has
// found no room. It holds only for as long as that run of the host is present.
struct Hosting {
  static constexpr uint8_t kKind = 52;
  static constexpr Section kSection = Section::signals;

  enum class Stage : uint8_t { here, no_room, gone };
  Pass pass;
  Stage stage = Stage::here;
  bool camera = false;
  bool microphone = false;  // of one who is gone: it fell silent with it on, and may still be speaking
  bool thumbnail = false;
  uint64_t speech_frames = 0;              // the number of its next, when its microphone last went on or off
  std::optional<uint64_t> ceiling_kbps{};  // of its camera, once that has been above the usual
  std::optional<uint64_t> extension_ms{};  // of a far partner, for the whole run

  void set_extension(Duration extension) {
    ceiling_kbps = ceiling_kbps.value_or(0);  // it comes first on the wire
    extension_ms = extension / 1ms;
  }
  uint64_t slot() const { return static_cast<uint32_t>(pass.run); }
  bool in_range() const {
    return pass.in_range() && stage <= Stage::gone && ceiling_kbps <= UINT32_MAX &&
           extension_ms <= uint64_t{kLongestExtension / 1ms};
  }
  static void fields(auto& code, auto& m) {
    code(m.pass, m.stage, m.camera, m.microphone, m.thumbnail, m.speech_frames, m.ceiling_kbps,
         m.extension_ms);
  }
};

// A node's word that a false count of its guests is going round. Nobody goes by hearsay while it is present.
struct Miscounted {
  static constexpr uint8_t kKind = 54;
  static constexpr Section kSection = Section::signals;

  RunTag run{};

  uint64_t slot() const { return 1; }
  bool in_range() const { return true; }
  static void fields(auto& code, auto& m) { code(m.run); }
};

// Only state folders of 0.1.0 and 0.2.0 have these.

struct Chat {
  Date time = 0;
  std::string name;
  std::string text;
};
struct Visit {
  RunTag run{};
  std::string name;
  Date arrived = 0;
  Date left = 0;  // zero until it leaves

  struct Ended {
    Date arrived = 0;
    Date left = 0;
  };
  // The last visit of this run that has ended. The other entries about that one may never arrive.
  std::optional<Ended> ended{};

  void write(Writer& out) const;
  static Visit read(Reader& in);
};
// A witness's word for when a visit ended, in case its owner could not say so.
struct Departure {
  PeerId who;
  RunTag run{};
  Date time = 0;
};
struct OldHosting {
  Pass pass;
  std::array<uint8_t, 4> state{};
};

}  // namespace tidemesh::meeting
