// Every reader of the JSON that clients, pages and guests send.

#include "session/browsing.h"
#include "session/meeting_json.h"
#include "session/overview_json.h"
#include "session/request_json.h"
#include "target.h"

namespace tidemesh::fuzz {

void run(ByteView input) {
  constexpr Instant kNow{1000s};
  const Seed organiser_key{1};
  static Node node{{.invitation = {meeting::secret_of(organiser_key)},
                    .name = "Ada",
                    .meeting = {.organiser_key = organiser_key}},
                   kNow};
  const std::string text{as_text(input)};
  // Whatever is taken can be written out again, as a refusal may do.
  if (const auto request = parse_request(text, text.size(), "it"))
    TM_CHECK(parse_request(request->dump(), SIZE_MAX, "it"));
  std::ignore = parse_act(text);
  if (const Result<Browsing> browsing = parse_browsing(text))
    TM_CHECK(find_page(node.meeting(), *browsing).people.size() <= 1);
  std::ignore = answer_overview(kNow, node, node.id(), {text});
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> inputs;
  for (const char* text :
       {R"({"do":"say","text":"a\nb\u00e9"})",
        R"({"do":"admit","who":"ada","name":"A","days":3,"all":false})",
        R"({"do":"ask","text":"Go?","choices":["Yes","No"]})", R"({"do":"vote","question":"0a","choice":1})",
        R"({"do":"caption","text":"a","speaker":"b","line":1,"ago_ms":20,"done":true})",
        R"({"do":"open_rooms","names":["a","b"],"count":2,"by":"hand"})",
        R"({"do":"assign","who":"ada","room":1})",
        R"({"do":"interpreter", "deadline","who":"ada","language":"es"})",
        R"({"do":"whisper","chairs":true,"text":"a"})", R"({"do":"say","text":"a","audience":257})",
        R"({"do":"door","door":"locked","now":true})", R"({"do":"screen","on":true,"only":true})",
        R"({"page":0,"search":["aA","d"],"also":["00"],"messages":200,"captions":true,"transcript":"all"})",
        R"({"expect":{"people":600,"cameras":40,"guests":1.5e2},"report":true})",
        R"({"a":[[[[[[[{}]]]]]]]})"})
    inputs.push_back(as_bytes(text));
  return inputs;
}

}  // namespace tidemesh::fuzz
