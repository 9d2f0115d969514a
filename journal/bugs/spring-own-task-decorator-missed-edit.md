# A user missed a task's edit if the application had a `TaskDecorator`

- **Found by:** a review of the manual's caveats.
- **How it showed:** a `GET` request wrote in a task on Spring Boot's executor, and the user's next read lacked the edit.
- **Cause:** Spring Boot uses a decorator only if there is exactly one, so the starter's gave way to the application's.
- **Fix:** `ExecutorSessionBinder` wraps whichever decorator the bean `applicationTaskExecutor` has. It reads a private field, since there is no getter. A proxy for the decorator's bean was rejected: a final class could no longer be injected.
- **Test:** `TaskSessionIT`.
- **Cost:** one more wrapper per task.
