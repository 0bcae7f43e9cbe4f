# Where the time goes

**The question for many machines:** how does the daily call run on 600 real processes with real sockets, and what do its nodes wait for?
One machine of 32 cores carries 150 nodes, so it cannot say.
