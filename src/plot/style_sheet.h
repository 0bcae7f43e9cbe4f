#pragma once

#include <string_view>

namespace tidemesh {

inline constexpr std::string_view kStyleSheet = R"css(
:root { --page: #f4f6f8; --card: #fff; --ink: #17232e; --soft: #5d6b78; --edge: #e1e6eb; --lit: 80% }
@media (prefers-color-scheme: dark) {
  :root { --page: #10171e; --card: #19232d; --ink: #e6edf3; --soft: #97a6b4; --edge: #2c3945; --lit: 27% }
}
* { box-sizing: border-box }
body { max-width: 1240px; margin: auto; padding: 28px 20px; background: var(--page); color: var(--ink);
       font: 15px/1.45 system-ui, sans-serif; font-variant-numeric: tabular-nums }
h1 { margin: 0; font-size: 28px }
h2, summary { margin: 0; font-size: 16px; font-weight: 600 }
p { margin: 2px 0 10px; color: var(--soft); font-size: 13px }
section, details { min-width: 0; padding: 16px 18px; background: var(--card); border: 1px solid var(--edge);
                   border-radius: 10px }
details { margin-bottom: 8px; padding-block: 10px }
summary { cursor: pointer; font-size: 14px }
.outcome { margin-top: 14px; border-left: 6px solid var(--c) }
.outcome ul { max-height: 150px; overflow-y: auto; margin: 6px 0 0; padding-left: 18px; font-size: 13px }
.outcome ul:empty { display: none }
.tiles, .charts { display: grid; gap: 14px; margin: 14px 0 }
.tiles { grid-template-columns: repeat(auto-fit, minmax(160px, 1fr)) }
.tiles b { font-size: 26px }
.tiles p { margin: 0 }
.charts { grid-template-columns: repeat(auto-fit, minmax(min(480px, 100%), 1fr)) }

.c0 { --c: #2678c8 } .c1 { --c: #e8892b } .c2 { --c: #22a07a } .c3 { --c: #d6485a }
.c4 { --c: #8b63c9 } .c5 { --c: #24aec4 } .c6 { --c: #b59b22 } .c7 { --c: #d16bb0 } .grey { --c: #9aa7b3 }
svg { display: block; width: 100% }
svg text { fill: var(--soft); font-size: 11px }
rect, .dot { fill: var(--c) }
.shade { fill: var(--edge); opacity: .55 }
.grid { stroke: var(--edge) }
.line { fill: none; stroke: var(--c); stroke-width: 1.8; stroke-linejoin: round }
.faint { opacity: .4 }
.fault { stroke: #d6485a; opacity: .7 }
.undone { stroke: var(--soft); stroke-dasharray: 2 3 }
.legend { margin: 8px 0 0 }
.legend i { display: inline-block; width: 10px; height: 10px; margin: 0 5px 0 14px; border-radius: 3px;
            background: var(--c) }
.legend i:first-child { margin-left: 0 }
.bars { display: grid; grid-template-columns: auto 1fr auto; gap: 16px 12px; align-items: center; margin: 22px 0 }
.bars i { display: block; min-width: 1px; height: 20px; border-radius: 3px; background: var(--c) }

.scroll { overflow-x: auto }
table { border-collapse: collapse; font-size: 13px }
th, td { padding: 3px 10px; text-align: right; white-space: nowrap }
th { color: var(--soft); font-weight: 500 }
details table { margin-top: 8px }
details tr + tr { border-top: 1px solid var(--edge) }
.words { text-align: left }
.heat { width: 100%; font-size: 10px }
.heat th { padding: 2px 5px; vertical-align: bottom }
.heat th:has(span) { text-align: center }
.heat th span { writing-mode: vertical-rl; transform: rotate(180deg) }
.heat td { padding: 4px 2px; text-align: center; border: 1px solid var(--card);
           background: hsl(var(--hue) 60% var(--lit)) }
)css";

}  // namespace tidemesh
