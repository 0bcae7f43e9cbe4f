# The daily call's start, on 600 real processes

**The question.** At 5079439 the daily call served 1 to 5% of its pairs on 600 real processes when its cameras came on together, and 99.99% when they came on one by one.
Does the governor bring it through that start? One machine of 32 cores carries only 100 nodes, and the collapse grows with the number of links, so only many machines can tell.
The earlier runs used 48 hosts of 8 cores and one for the record, and 24 were too few. These use the same.
