// Scenario files, and the tables that they name.

#include "scenario/scenario.h"

#include "scenario/cast.h"
#include "scenario/csv.h"
#include "target.h"

namespace tidemesh::fuzz {

void run(ByteView input) {
  for (const lab::CsvRow& row : lab::split_csv(as_text(input))) {
    for (const auto& cell : row) lab::to_number(cell);
  }
  const Result<lab::Scenario> scenario = lab::parse_scenario(as_text(input));
  if (scenario) (void)lab::draw_cast(*scenario);
}

std::vector<Bytes> seeds() {
  return {as_bytes("bytes,key\n\"1200\", 1\n"), as_bytes(R"(name = "x"
seed = 1
duration_s = 30
warmup_s = 10
deadline_ms = 150
[network]
regions = ["a", "b"]
rtt_ms = [[2, 34], [34, 2]]
loss = 0.02
loss_burst = 2
jitter_ms = 2
[[group]]
name = "g"
count = 9
regions = { a = 3, b = 1 }
up_kbps = [2000, 4000]
down_kbps = 9000
access_ms = [3, 7]
nat = "cone"
watch = 2
rewatch_s = 3
[[camera]]
who = { group = "g", count = 4 }
trace = "mixed"
talking = 1
[[event]]
at_s = 12
do = "cut"
who = { pick = "busiest", count = 1, role = "relay" }
from = { region = ["b"] }
for_s = 1
every_s = 2
until_s = 20
[[event]]
at_s = 15
do = "set"
who = { region = "a" }
up_kbps = 500
[[expect]]
from_s = 11
at_least = { on_time = 0.9 }
)")};
}

}  // namespace tidemesh::fuzz
