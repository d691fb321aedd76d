# 5034. Each conclusion from a hot crash read it whole

Found by a model that tested from outside. With 200,000 reports of one crash, each conclusion from it took 0.9 s. No release had this.

**Cause.** The cache by which roots are judged forgot everything once it passed 64 MiB, which that one finding did.

**Fix.** It keeps the findings of over 8 MiB that have been asked for since it last forgot any, up to 256 MiB of them, or the latest if that is larger.

**Test.** `TestALargeHomeIsKeptWhileItIsAskedFor`.

**Cost.** That much more memory, in a lab with such findings. Each new record still has them read again once.

Topic: Counting
