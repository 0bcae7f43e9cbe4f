# Three wrong "whole" answers, and a false alarm

| found by | how it showed, and why | fix | test |
| --- | --- | --- | --- |
| a tester of the core | With its node stopped, `transcript` gave one line of three with exit 0. Nobody was captioner when it left, which passed for proof. | It is whole only if all other runs are sealed. A captioner who left early now gets exit 3 too. | `TheRecord.OfCaptionsIsNotWholeAtOneWhoLeftWhileNobodyWasCaptioner` |
| a review | An earlier call's open vote could lack a silent node's ballots, since only the latest question kept that node awaited. | Every open vote does, until it is closed. | `AnAnswer.ButNotTheResultOfTheCallInWhichItFellSilent` |
| a review | The last to stay was whole for ever, though others may have met again. | That ends 6 hours after the last visit. It narrows the bug, and does not end it. | `AnAnswer.NorAtOneWhoHasStayedOnAloneOvernight` |
| a tester of the core | A host that was killed just after a guest came stayed silent, though it was back. It had sent a batch before saving it, and so passed for a copy. | Only seats over 15 s after its last note show a copy. A more recent copy now goes unnoticed. | `AnAnswer.AlsoIfItsLastGuestWasToldOfAndNotYetSaved` |
